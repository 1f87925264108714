# Card-like payments of ordinary accounts. Amounts are in cents.
name: retail
accounts: 100000
rate: 2000
populations:
  - name: consumers
    weight: 99
    balance: lognormal(150000, 1.6)
    homes: &homes {us: 30, eu: 30, ap: 20, sa: 12, af: 8}
  - name: merchants
    weight: 1
    balance: 0
    homes: *homes
classes:
  - name: purchase
    kind: transfer
    weight: 75
    payer: {population: consumers}
    payee: {population: merchants, zipf: 1.0}
    amount: lognormal(2500, 1.3)
    away_share: 0.04
    reads: &reads {after_share: 1, delay: 100ms}
    retries: &retries {share: 0.005, max_delay: 200ms, other_region_share: 0.1}
  - name: peer_transfer
    kind: transfer
    weight: 15
    payer: {population: consumers}
    payee: {population: consumers}
    amount: lognormal(2500, 1.3)
    away_share: 0.04
    reads: *reads
    retries: *retries
  - name: deposit
    kind: deposit
    weight: 7
    payee: {population: consumers}
    amount: lognormal(35000, 1.2)
    away_share: 0.04
    reads: *reads
    retries: *retries
  - name: withdrawal
    kind: withdrawal
    weight: 3
    payer: {population: consumers}
    amount: lognormal(2500, 1.3)
    away_share: 0.04
    reads: *reads
    retries: *retries
