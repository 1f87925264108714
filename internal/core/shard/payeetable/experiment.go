package payeetable

import (
	"os"
	"strconv"
)

var Experiment, _ = strconv.Atoi(os.Getenv("EXPERIMENT"))
