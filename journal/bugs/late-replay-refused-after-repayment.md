# A late replay left a hold unfunded if an advance was repaid while it borrowed

- **Found by** a model that did not write the code, testing the fix of [late-replay-takes-full-advance](late-replay-takes-full-advance.md), which caused it.
- **Symptom.** After `open`, with the rights in another region and a complete record, a hold and its capture stayed `unfunded` on about two thirds of 120 accounts. Later lines then took their money.
- **Cause.** The amount to borrow was computed once. The collection of an earlier advance lowered the shares below it, and raised the possible advance by as much, but the borrower refused the outdated amount.
- **Fix.** After the refusal of a replay, which leaves no record, the leader computes the amount again, and queues the debit again if it is lower.
- **Test.** `TestLateReplayBorrowsLessAfterARepayment`.
