// Package rights decides where an account's rights should be. It is policy only: the ledger checks every grant and
// every debit, so a wrong decision here costs latency and never money.
package rights

// Ordinary accounts keep reserveFloor at home, and spread reservePercent of the rest evenly over the other regions.
const (
	reserveFloor   = 20000
	reservePercent = 48
)

// SplitOpening fills shares, which is indexed by region, with the initial split of an opening balance.
func SplitOpening(home int, balance int64, shares []int64) {
	var reserve int64
	if len(shares) > 1 && balance > reserveFloor {
		reserve = (balance - reserveFloor) / 100 * reservePercent / int64(len(shares)-1)
	}
	for region := range shares {
		shares[region] = reserve
	}
	shares[home] = balance - reserve*int64(len(shares)-1)
}

// PlanBorrow fills requests with the amount to ask of each region to make up shortfall. shares holds what each
// region could give, and 0 for the borrower and for unreachable regions. It asks the richest regions first, and
// takes a quarter of what the last donor would have left, so that the next debit need not borrow.
func PlanBorrow(shortfall int64, shares, requests []int64) {
	clear(requests)
	for shortfall > 0 {
		donor := -1
		for region, share := range shares {
			if share > 0 && requests[region] == 0 && (donor < 0 || share > shares[donor]) {
				donor = region
			}
		}
		if donor < 0 {
			return
		}
		amount := min(shortfall, shares[donor])
		requests[donor] = amount + (shares[donor]-amount)/4
		shortfall -= amount
	}
}
