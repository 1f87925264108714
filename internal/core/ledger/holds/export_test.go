package holds

func (s *Schedule) CountPostponements() int { return len(s.Clock.postponements) }

const (
	MaxPostponementsOfV5 = maxPostponementsOfV5
	MaxSkippedHolds      = maxSkippedHolds
)
