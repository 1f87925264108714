# Debits that could not borrow blocked those within the local rights (open in part)

**Found by** a model that did not write the code, killing two replicas of one shard. On another shard, two clients retried debits above the local share. Every debit of 10 on that account then
timed out, although the local share covered it.

**Cause.** A waiting debit reserves the local share against much smaller ones while the peers' shares cover it. That counted a peer whose cuts had stopped. d572b19 refused such a debit after 5 s, which
was itself a [bug](k02-refusal-without-partition.md), and its fix left the reserve in place for ever.

**Fix.** The shares of a stalled peer, and of a closed one that lends nothing, are no longer obtainable. A debit that needs them reserves nothing, and gets a retryable error or times out. Refusals count them as before.

**Second fix.** A peer counts as stalled only after 5 s without a cut, or 15 s after a heal or a change of leader, so frequent changes could postpone that for ever. Now a debit holds back smaller ones only once
a cut has arrived, since its own arrival, from peers whose shares cover it. That needs no timeout, and no state of an earlier leader.

**What remains.** A debit that was already waiting when the cuts stopped keeps its reserve until its deadline, or until the peer counts as unreachable or stalled. Its retry has none. Until then, a stopped peer
looks like a slow one, and without any reserve a stream of small debits starves a large one: it timed out in `TestLargeDebitIsPaidDuringAStreamOfSmallOnes`.

**Cost.** If the lender is idle, small debits can spend the local share during a large one's first round trip, which then needs a second.

**Tests.** `TestDebitThatCannotBorrowReservesNoLocalRights`, `TestDebitThatNeedsAClosedPeerReservesNoLocalRights`, `TestDebitReservesNoLocalRightsAtTheStartOfAShardOutage` and
`TestDebitReservesNoLocalRightsAfterALeaderChangeInAShardOutage`. `TestDebitFromBeforeAPartitionReservesNoLocalRights` is expected to fail.
