package replica

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func experiment(n string, d int) time.Duration {
	if v, e := strconv.Atoi(os.Getenv(n)); e == nil {
		return time.Duration(v)
	}
	return time.Duration(d)
}

var experimentInFlight = int(experiment("X_FLIGHT", 1))
var experimentDebitOnly = experiment("X_DEBIT", 0) == 1
var XH = map[string]*[8]int{}
var xLast time.Time

func XObserve(name string, d time.Duration) {
	h := XH[name]
	if h == nil {
		h = new([8]int)
		XH[name] = h
	}
	i := 0
	for l := time.Millisecond; d >= l && i < 7; l *= 2 {
		i++
	}
	h[i]++
	if name == "turn" && time.Since(xLast) > 4*time.Second {
		xLast = time.Now()
		s := "XH"
		for _, k := range []string{"turn", "late", "inbox", "sync", "commit"} {
			if v := XH[k]; v != nil {
				s += fmt.Sprint(" ", k, *v)
				*v = [8]int{}
			}
		}
		println(s)
	}
}

var XLazy = experiment("X_LAZY", 0) * time.Millisecond
var XTurn = experiment("X_TURN", 0) * time.Microsecond
var XWan = experiment("X_WAN", 5) * time.Millisecond
var XYield = experiment("X_YIELD", 0) == 1
