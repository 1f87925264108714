# A late replay took an advance for a debit that an open peer's share covered

- **Found by** a model that did not write the code, testing the fix of [late-replay-takes-full-advance](late-replay-takes-full-advance.md), which caused it.
- **Symptom.** An account of 1000 had a lost payment of 500 and a reconstructed one of 499. After `open`, its rights moved to another region. The replay borrowed 1 and advanced 499, and that region
  spent 400 before the advance was collected.
- **Cause.** The leader subtracted the reconstructed debits from the amount to borrow, even if the shares covered all of it.
- **Fix.** It borrows all that the open regions have, up to the amount, so only the rest is advanced.
- **Limit.** If the reconstructed debits cover all that the local share lacks, the ledger advances that without borrowing. A new write can then take the money, as in [K5](k05-advance-is-unfunded.md).
- **Test.** `TestLateReplayThatAnOpenPeerCoversGetsNoAdvance`.
