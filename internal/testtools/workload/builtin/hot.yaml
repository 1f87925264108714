# One account pays consumers from every region, is depleted, and is topped up in a random region.
extends: retail
name: hot
rate: 3000
classes: []
hot_accounts:
  - name: hot
    rate_share: 1
    payee: {population: consumers}
    amount: lognormal(120000, 0.6)
    drift: {period: 10s, sigma: 1.0}
    opening_demand: 25s
    top_up: {demand: 25s, delay: 2s}
