# Accounts with balances of a few payments each pay each other from every region. Run it with 8 to 1,000 accounts.
name: circular
accounts: 100
rate: 500
populations:
  - name: members
    weight: 1
    balance: uniform(2000, 5000)
classes:
  - name: transfer
    kind: transfer
    weight: 1
    payer: {population: members}
    payee: {population: members}
    amount: uniform(500, 1500)
    regions: {}
