# A lookup through another region missed a late part of a transaction

- **Found by** the simulator, in a run that retired another region.
- **Symptom.** While its store failed, a region answered `NOT_FOUND` for its own confirmed transaction, on an account other than the first payer. A refund would have been refused for good.
- **Cause.** It asked a peer for its postings between the clocks of two seals. A part has the timestamp of its decision, and this one had reached its shard after the first seal.
- **Fix.** The period starts at the floor of that seal, as it does for the postings of other regions.
- **Tests.** `TestLatePartOfATransactionIsReadFromAPeerWhileTheStoreIsDown`.
