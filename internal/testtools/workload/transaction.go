package workload

// Transaction is the kind of operation in which Account and SecondPayer each pay Amount to Payee, atomically.
const Transaction Kind = "transaction"

// maxSecondPayerDraws ends the search in a population that has few accounts with the payer's home.
const maxSecondPayerDraws = 64

// drawSecondPayer prefers an account with the home of the first payer, like a linked account of the same customer.
func (g *Generator) drawSecondPayer(payers *selector, payment *Operation) {
	for drawCount := 1; ; drawCount++ {
		payment.SecondPayer = payers.drawAccount(&g.random)
		isDistinct := payment.SecondPayer != payment.Account && payment.SecondPayer != payment.Payee
		if isDistinct && (drawCount >= maxSecondPayerDraws || g.workload.GetHome(payment.SecondPayer) == g.workload.GetHome(payment.Account)) {
			return
		}
	}
}

// countNeededAccounts returns the number of distinct accounts that one payment of c draws from a population.
func (c *Class) countNeededAccounts(population string) (count int) {
	for _, selection := range []Selection{c.Payer, c.Payee, c.SecondPayer} {
		if selection.Population == population {
			count++
		}
	}
	return count
}
