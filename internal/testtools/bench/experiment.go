package bench

import (
	"cmp"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
)

type experimentLoad struct{ rate, busy, stolen float64 }

var (
	experimentLoads    sync.Map
	experimentVariants = strings.Fields(cmp.Or(os.Getenv("VARIANTS"), "health"))
)

// chooseWeighted takes a variant wNK: N nodes, and the factor K of the stolen share.
func (c *unaryClient) chooseWeighted(variant string) (chosen *unaryNode) {
	factor, _ := strconv.Atoi(variant[2:])
	total := 0.0
	for _, node := range c.nodes[:variant[1]-'0'] {
		weight := 3000.0
		if load := node.connection.(*http2Connection).experimentLoad.Load(); load != nil && load.busy > 0 {
			weight = max(load.rate, 100) / (load.busy + float64(factor)*load.stolen)
		}
		if total += weight; rand.Float64()*total <= weight {
			chosen = node
		}
	}
	return chosen
}
