# A replay repeats a lost forwarding transfer under a later closure or freeze

- **Found by** the model that wrote [closures](../closures.md), as a limit.
- **Cause.** No client has a record of a forwarding transfer, so the replay makes a new one, under the state that the account has by then.
- **Fixed** for a freeze or closure of the lost region itself, which the record places among its other writes: the replay forwards the account just before it.
- **Fixed** for the credits that precede one of another region, which includes all that are made while the region is down. The shards list those restrictions, and the replay forwards each account
  at that timestamp, under the state before it. The table keeps an account's last four closures for that. The share that the account had at the start of a run stays, so a second run forwards no later credit.
- **Open** for a credit after another region's restriction. Nothing that survives tells whether the lost region had applied it by then. Both fixes also omit an account with an open hold or an unfunded write, and what a
  closed predecessor still has. The second omits an account whose first closure is lost, and a credit that has survived without its forwarding transfer.
- **Wrong guess.** The list at first did not wait for the other regions. Real processes showed that a replay can start before the restored region has their postings of the outage.
- **Rejected**, and not built: forwarding to an earlier successor whenever that has an unfunded debit. A line that the record lacks would then take money from a frozen account, instead of being reported.
- **Tests.** `TestReplayForwardsEarlierCreditsWithoutAnotherRegionsRestriction`, and for the open case `TestReplayOfACreditAfterARestrictionThatItsRegionHadNotApplied`.
