package holds

func (s *Schedule) CountPostponements() int { return len(s.Expiry.postponements) }

const (
	MaxPostponements = maxPostponements
	MaxSkippedHolds  = maxSkippedHolds
)
