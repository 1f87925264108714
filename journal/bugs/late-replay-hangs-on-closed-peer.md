# A late replay waits for rights that a closed region holds

- **Found by** a model that did not write the code, testing the fix of [late-replay-takes-full-advance](late-replay-takes-full-advance.md).
- **Symptom.** `replay --region us`, with `us` open and `sa` restored and closed, failed after 120 s without a report.
- **Cause.** A closed region lends nothing to an open one, but its share counts as reachable, so the debit is neither funded nor refused.
- **Fix.** That fix had extended the wait to debits that the shares cover only together with an advance. The leader now lowers the amount to borrow only if the open regions have it. Otherwise the refusal
  leads to an advance against the closed region's share, as before. The report counts only the replayed regions' shares, so it lists that advance as unpaid.
- **Open.** A debit that the shares cover without an advance still waits until the other region is opened. Refusing it would let later writes of the record take its money, and was not tried.
- **Tests.** `TestLateReplayDoesNotWaitForTheShareOfAClosedPeer`, and `TestLateReplayThatAClosedPeerCovers`, which is expected to fail.
- **Closed** by [removing the late replay](../replay-only-while-closed.md), with the tests above. `TestOpenRegionListsALostWriteWithoutWaitingForAPeer` replaces them.
