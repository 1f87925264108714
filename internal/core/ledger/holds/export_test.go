package holds

func (s *Schedule) CountPostponements() int { return len(s.Clock.postponements) }

const (
	MaxPostponements = maxPostponements
	MaxSkippedHolds  = maxSkippedHolds
)
