# A replay repeats a lost forwarding transfer under a later closure or freeze

- **Found by** the model that wrote [closures](../closures.md), as a limit.
- **Cause.** No client has a record of a forwarding transfer, so the replay makes a new one, under the state that the account has by then.
- **Fixed** for a freeze or closure of the lost region itself, which the record places among its other writes: the replay forwards the account just before it. That is omitted if the account has
  an open hold or an unfunded write, and does not bring what a closed predecessor still has.
- **Open** for one of another region. Nothing that survives tells whether the lost region had applied it before a given credit.
- **Test.** `TestReplayOfADebitAfterAnotherRegionHasReplacedTheSuccessor`.
