# The peak workload, and one merchant whose balance is read 100 times a second. Its payments are the class merchant/credit.
extends: retail
name: merchant
hot_accounts:
  - name: hot
    rate_share: 0.05
    max_rate: 3000
    payee: {population: consumers}
    amount: lognormal(120000, 0.6)
    drift: {period: 10s, sigma: 1.0}
    opening_demand: 25s
    top_up: {demand: 25s, delay: 2s}
  - name: merchant
    homes: &home {us: 1}
    rate_share: 0.01
    read_rate: 100
    amount: 1 # Unused, since every payment is a credit.
    credits: {share: 1, payer: {population: consumers}, amount: "lognormal(2500, 1.3)", regions: *home}
