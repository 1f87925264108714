# A tenth of the customers are abroad, and stay there for many payments. Balances are a third of retail's.
name: travel
accounts: 10000
rate: 1000
populations:
  - {name: consumers, weight: 99, balance: "lognormal(50000, 1.2)", travel: {share: 0.1, stay: 60s}}
  - {name: merchants, weight: 1, balance: 0}
classes:
  - name: purchase
    kind: transfer
    weight: 90
    payer: {population: consumers}
    payee: {population: merchants, zipf: 1.0}
    amount: lognormal(4000, 1.0)
    away_share: 0.01
  - {name: deposit, kind: deposit, weight: 10, payee: {population: consumers}, amount: "lognormal(40000, 0.8)"}
