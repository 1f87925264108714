# A hold in effect made its payer look insolvent to a replay

- **Found by** two models that did not write the code, testing the [repair of temporary debits](replay-in-partition-starves-hold.md) (also as `held-amount-makes-payer-insolvent`).
- **Symptom.** An account of 100 had held 50, captured 100 with `allow_excess`, got 50 back, and withdrawn those. After a replay of the withdrawal alone, the capture and the refund stayed `unfunded`.
- **Cause.** The command charged the whole capture to the account's shares, which already lacked what the hold had reserved. It then counted none of the account's returning credits.
- **Fix.** It subtracts that once for each hold in effect.
- **Test.** The case `refunded excess` of `TestReplayBeforeTheRestoreOfAFencedRegionLeavesItsTemporaryDebitsFunded`.
