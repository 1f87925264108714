# 500 moderately busy accounts, each with its own drifting mix of regions.
name: busy
accounts: 600
rate: 1500
populations:
  - {name: payees, weight: 1, balance: 0}
hot_accounts:
  - name: busy
    count: 500
    rate_share: 1
    amount: lognormal(5000, 0.8)
    drift: {period: 20s, sigma: 1.5}
    opening_demand: 60s
