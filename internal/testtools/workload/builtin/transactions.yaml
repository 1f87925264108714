# The peak workload, and one transaction with two payers for every ten of its payments. A rate of 66,000 has 6,000 transactions/s.
extends: peak
name: transactions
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
  - name: transaction
    kind: transaction
    weight: 10.526
    payer: {population: consumers}
    second_payer: {population: consumers}
    payee: {population: merchants, zipf: 1.0}
    amount: lognormal(2500, 1.3)
    away_share: 0.04
    reads: *reads
    retries: *retries
