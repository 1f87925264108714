# Another client reads or spends each credit as soon as it is confirmed. Payees own nothing else, so a missing credit
# causes a wrong balance or a refusal.
name: payee
accounts: 100000
rate: 2000
populations:
  - {name: payers, weight: 2, balance: 100000000}
  - {name: payees, weight: 1, balance: 0}
  - {name: local_payees, weight: 1, balance: 0}
  - {name: busy_payees, count: 8, balance: 0}
classes:
  - name: transfer
    kind: transfer
    weight: 6
    payer: {population: payers}
    payee: {population: payees}
    at_payee_home: true # A read must include only the payments of its own region.
    amount: &amount uniform(1, 20000)
    retries: &retries {share: 0.05, max_delay: 10ms, other_region_share: 0.2}
    on_confirmation:
      read: {account: 0.7, snapshot: 0.05, entries: 0.05, statement: 0.05}
      spend: {same_region: 0.8, other_region: 0.2}
  - name: local
    kind: transfer
    weight: 2
    payer: {population: payers}
    payee: {population: local_payees}
    at_payee_home: true
    amount: *amount
    on_confirmation:
      spend: {local_only: 1}
  - name: busy # Reads, credits and debits of one account overlap.
    kind: transfer
    weight: 2
    payer: {population: payers}
    payee: {population: busy_payees, zipf: 1.5}
    amount: *amount
    at_payee_home: true
    retries: *retries
    on_confirmation:
      read: {account: 0.9, snapshot: 0.05, statement: 0.05}
      spend: {same_region: 1}
