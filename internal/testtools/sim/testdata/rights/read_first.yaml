# Retail's balances and amounts, but a tenth of the payments are away from home, and a balance read precedes each.
extends: retail
name: read_first
accounts: 40000
rate: 1000
classes:
  - name: purchase
    kind: transfer
    weight: 1
    payer: {population: consumers}
    payee: {population: merchants, zipf: 1.0}
    amount: lognormal(2500, 1.3)
    away_share: 0.1
    reads: {before_share: 1, delay: 1s}
