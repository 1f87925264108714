# One account is credited in us and debited everywhere else, with three seconds of balance in hand.
name: inflow
accounts: 100
rate: 1500
populations:
  - {name: payees, weight: 1, balance: 0}
hot_accounts:
  - name: inflow
    rate_share: 1
    amount: lognormal(10000, 0.6)
    regions: {eu: 4, ap: 3, sa: 2, af: 1}
    drift: {period: 10s, sigma: 0.7}
    opening_demand: 3s
    credits: {share: 0.5, amount: "lognormal(10000, 0.6)", regions: {us: 1}}
