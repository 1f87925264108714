# Funded transfers in the payer's home region, as fast as the cluster answers.
name: bulk
accounts: 1000000
rate: 600000
closed_loop: true
populations:
  - name: accounts
    weight: 1
    balance: 1000000000000
classes:
  - name: transfer
    kind: transfer
    weight: 1
    payer: {population: accounts, zipf: 1.0}
    payee: {population: accounts, zipf: 1.0}
    amount: uniform(1, 1000)
