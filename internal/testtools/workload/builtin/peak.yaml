# The hot workload at 5% of the rate, at most 3,000 debits/s, and retail for the rest.
extends: retail
name: peak
hot_accounts:
  - name: hot
    rate_share: 0.05
    max_rate: 3000
    payee: {population: consumers}
    amount: lognormal(120000, 0.6)
    drift: {period: 10s, sigma: 1.0}
    opening_demand: 25s
    top_up: {demand: 25s, delay: 2s}
