# The accounts of retail, paying by card. Of all arrivals, 70% are authorised and captured, 5% are voided, and 1% are
# captured and refunded. Captures, voids and refunds come on top of the rate.
extends: retail
name: card
classes:
  - name: authorisation
    kind: hold
    weight: 76
    payer: {population: consumers}
    payee: {population: merchants, zipf: 1.0}
    amount: lognormal(2500, 1.3)
    away_share: 0.04
    settlement: {delay: 500ms, void_share: 0.0658, refund_share: 0.0132}
    reads: &reads {after_share: 1, delay: 100ms}
    retries: &retries {share: 0.005, max_delay: 200ms, other_region_share: 0.1}
  - name: peer_transfer
    kind: transfer
    weight: 14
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
