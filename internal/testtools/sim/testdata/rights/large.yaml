# Payments are 40 times those of retail and often near the whole balance, and almost all arrive at home.
name: large
accounts: 10000
rate: 1000
populations:
  - {name: companies, weight: 1, balance: "lognormal(600000, 1.0)"}
classes:
  - name: invoice
    kind: transfer
    weight: 1
    payer: {population: companies}
    payee: {population: companies}
    amount: lognormal(100000, 1.0)
    away_share: 0.01
