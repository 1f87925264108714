# A replay repeats a lost forwarding transfer under a later closure or freeze

This describes the first design. [A plan after all writes](../replay-forwarding.md) has replaced it, with its random test.

- **Found by** the model that wrote [closures](../closures.md), as a limit.
- **Cause.** No client has a record of a forwarding transfer, so the replay makes a new one, under the state that the account has by then.
- **Fixed** for a freeze or closure of the lost region itself, which the record places among its other writes: the replay forwards the account just before it.
- **Fixed** for the credits that precede one of another region, which includes all that are made while the region is down. The shards list those restrictions, and the replay forwards each account
  at that timestamp, under the state before it. The table keeps an account's last four closures for that. The share that the account had at the start of a run stays, so a second run forwards no later credit.
- **Fixed** for the rest: a credit after another region's restriction, and an account with an open hold, an unfunded write, a closed predecessor or a lost first closure. Nothing that survives tells
  whether the lost region had applied the restriction, but a confirmed debit that had spent the money does. So the replay first forwards all other closed accounts, and then computes what each account lacks for its
  unfunded debits and advances. It forwards that amount, along the shortest chain of the closures that the lost region may have used. A second run finds no deficit, and so moves nothing.
- **Its bound.** The restore records up to which timestamp the region had applied all others. No replay passes a freeze or closure from before that, or a freeze that precedes the closure in their own region.
  The end of the region's history would be the wrong bound, since a backup or disk can reach far into a partition.
- **Wrong guess.** The list at first did not wait for the other regions. Real processes showed that a replay can start before the restored region has their postings of the outage.
- **Second wrong guess.** The first fix seemed safe beside the new one. But it forwarded an account under its latest closure, which could be one of another region that the lost one had never seen. That failed 3 of 300 random
  histories. Such an account now keeps its share until the deficits are known.
- **Rejected**, and not built: assuming that the region had applied nothing since its history ends. That needs no deficits, and is exact for a partition. But after a restore of all regions from a backup, it empties
  every account that was frozen since. Forwarding only what all regions have seen would make the replay exact, but a cut-off region would forward nothing.
- **Cost.** If the record lacks the funding of a successor's debit, and a predecessor has such a late freeze, the replay takes the amount from the frozen account, and at first listed nothing. This design was first rejected for that.
  But the region had not been reported as having applied that freeze, unless it is its own, and the alternative fails on a complete record.
- **Review**, by a model that did not write the code. Before, a complete record left a confirmed debit `unfunded`, and the remedy was an invented deposit and a withdrawal from a frozen account. That is worse than a
  transfer that is wrong only with a missing or unanswered credit, and that one transfer reverses. But it must be visible, so `replay` lists each one and exits with 1, also if its response was lost or the run fails later.
  A route from an account that the same pass has credited now waits for the next pass, since by the code it would have forwarded that credit too, beyond the listed amount. The test is `TestReplayListsWhatItForwardsPastAFreeze`.
  A run that is killed lists nothing: the transfer is then only in the account's entries.
- **Left**, as part of [K6](k06-replay-is-not-exact.md). What no debit has spent follows the restriction, although the lost region may have forwarded it. That includes its own lost restriction if the record lacks the
  earlier closure (`TestReplayOfALostFreezeWhoseClosureHasNoLine`), since asking about every frozen account would cost a call each. The table keeps four closures of an account. Several
  accounts with late closures are assigned to the deficits greedily, which by the code can leave a debit `unfunded`. No seed has shown that.
- **Tests.** `TestReplayFundsEveryDebitAmongConcurrentClosures` draws histories on both sides of a partition. Before the fix, 67 of 400 seeds failed. After it, 1 of 2,000 did, with six closures of one account, so the
  test now draws at most four, and `TestReplayForwardsUnderTheFirstOfFiveClosures` is expected to fail. `TestReplayForwardsEarlierCreditsWithoutAnotherRegionsRestriction`,
  `TestReplayOfACreditAfterARestrictionThatItsRegionHadNotApplied`, `TestReplayForwardsWhatLostDebitsHadSpent` and the two `TestReplayPasses…` have the single cases, and five planted bugs.
