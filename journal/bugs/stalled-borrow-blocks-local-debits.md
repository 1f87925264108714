# Debits that could not borrow blocked those within the local rights

**Found by** a model that did not write the code, killing two replicas of one shard. On another shard, two clients retried debits above the local share. Every debit of 10 on that account then
timed out, although the local share covered it.

**Cause.** A waiting debit reserves the local share against much smaller ones while the peers' shares cover it. That counted a peer whose cuts had stopped. d572b19 refused such a debit after 5 s, which
was itself a [bug](k02-refusal-without-partition.md), and its fix left the reserve in place for ever.

**Fix.** The shares of a stalled peer, and of a closed one that lends nothing, are no longer obtainable. A debit that needs them reserves nothing, and gets a retryable error or times out. Refusals count them as before.

**Second fix.** A peer counts as stalled only after 5 s without a cut, or 15 s after a heal or a change of leader, so frequent changes could postpone that for ever. Now a debit holds back smaller ones only once
a cut has arrived, since its own arrival, from peers whose shares cover it. That needs no timeout, and no state of an earlier leader.

**Third fix.** A debit that was already waiting when the cuts stopped kept its reserve until its deadline. Now the reserve also needs a cut of the lender within three cut intervals, or a grant for the account
within 500 ms, since an idle lender makes a cut only for a grant. So a lost lender delays small debits no longer than a working one does. Without any reserve, a stream of small debits starves a large one.

Requiring a grant in every case was simpler, but raised the share of the links' bytes that rights take on a depleted hot account from at most 0.047 to as much as 0.067, in six simulated seeds.

**Cost.** If the lender is idle, small debits can spend the local share during a large one's first round trip, which then needs a second.

**Tests.** `TestDebitThatCannotBorrowReservesNoLocalRights`, `TestDebitThatNeedsAClosedPeerReservesNoLocalRights`, `TestDebitReservesNoLocalRightsAtTheStartOfAShardOutage` and
`TestDebitReservesNoLocalRightsAfterALeaderChangeInAShardOutage`. The third fix has `TestDebitFromBeforeAPartitionReservesNoLocalRights`.
