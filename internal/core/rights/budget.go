package rights

import "math"

const (
	// A push for an ordinary account must lower the miss rate of its next debit by a gain between these two.
	lowestRequiredGain  = 0.002
	highestRequiredGain = 0.03
	// grantsPerPosting keeps those pushes at about 3% of the replicated bytes.
	grantsPerPosting = 0.04
	budgetCapacity   = 100
)

// grantBudget is a token bucket that raises the required gain as it empties, so that a limited number of grants goes to
// the accounts that gain most. A push with highestRequiredGain is always made. The zero value is full.
type grantBudget struct{ spent float64 }

func (b *grantBudget) recordPosting() { b.spent = max(0, b.spent-grantsPerPosting) }

// trySpend reports whether a push with the given gain is worth its cost, and charges for it if so.
func (b *grantBudget) trySpend(gain float64) bool {
	if gain < lowestRequiredGain*math.Pow(highestRequiredGain/lowestRequiredGain, b.spent/budgetCapacity) {
		return false
	}
	b.spent = min(b.spent+1, budgetCapacity)
	return true
}
