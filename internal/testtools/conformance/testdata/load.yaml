# The traffic of the drivers' command load, for `escrowdb bench`.
name: conformance
accounts: 10000
rate: 1000
populations:
  - name: customers
    weight: 1
    balance: 1000000000
    homes: {us: 1}
classes:
  - name: transfer
    kind: transfer
    weight: 1
    payer: {population: customers}
    payee: {population: customers}
    amount: 1
    reads: {after_share: 1, delay: 100ms}
