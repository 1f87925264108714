# Debits that could not borrow blocked those within the local rights (open in part)

**Found by** a model that did not write the code, killing two replicas of one shard. On another shard, two clients retried debits above the local share. Every debit of 10 on that account then
timed out, although the local share covered it.

**Cause.** A waiting debit reserves the local share against much smaller ones while the peers' shares cover it. That counted a peer whose cuts had stopped. d572b19 refused such a debit after 5 s, which
was itself a [bug](k02-refusal-without-partition.md), and its fix left the reserve in place for ever.

**Fix.** The shares of a stalled peer, and of a closed one that lends nothing, are no longer obtainable. A debit that needs them reserves nothing, and gets a retryable error or times out. Refusals count them as before.

**What remains.** A peer counts as stalled after 5 s without a cut, or 15 s after a heal or a change of leader. The small debits can wait until then, as at d572b19.

**Tests.** `TestDebitThatCannotBorrowReservesNoLocalRights` and `TestDebitThatNeedsAClosedPeerReservesNoLocalRights`. `TestDebitReservesNoLocalRightsAtTheStartOfAShardOutage` is expected to fail.
