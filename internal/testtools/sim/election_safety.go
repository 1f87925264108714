package sim

import "time"

// termWinner identifies a process without keeping its Host in memory.
type termWinner struct {
	name      string
	startedAt time.Duration
}

// groupTerm identifies one term of one Raft group.
type groupTerm struct {
	region int
	group  uint32
	term   uint64
}

// checkElectionSafety fails the run if another process, on any node, has won a term that p leads. Two such leaders
// rarely write different entries at one index, so clients alone would seldom expose them.
func (p *process) checkElectionSafety() {
	count := p.host.GetCounter("terms_won")
	if count == p.wonTermCount {
		return
	}
	p.wonTermCount = count
	for group, term := range p.host.IterateLedTerms() {
		key, current := groupTerm{p.id.Region(), group, term}, termWinner{p.name, p.startedAt}
		if earlier, found := p.s.termWinners[key]; found && earlier != current {
			failRun("election safety: %s leads term %d of group %d, which a process on %s has won before", p.name, term, group, earlier.name)
		}
		p.s.termWinners[key] = current
	}
}
