# Two lost regions could not be restored if one had used the other's summarized period

- **Found by** a model that did not write the code, testing restores, and at the same time by a simulator run that lost two regions during their catch-up (14 of 50 seeds failed).
- **Symptom.** `restore` failed with `ledger invariant broken`, or with balances that differed from the net inflow. After `--fence`, the second region stayed lost, and every later backup was unrestorable.
- **Cause.** A replacement dates its summaries and grants at the end of its period, which is right for a region that has applied the net change. The other lost region had the records. So it had
  spent a grant before that date, used an account whose opening now follows a summary, and ended at a cut inside the period. Two replacements can also fund each other, and no order of them keeps every share positive (`two-regions-with-dependent-summaries`).
- **Fix.**
  - A share may be negative while the postings of a summarized period apply, and in a rebuild while the cut splits such a period or a replacement is replayed. The rebuild then checks every share at its end.
  - Within one cut, a posting waits for the opening of its account.
  - A last cut that splits a period advances to the floors of the other lost regions.
- **Cost.** Inside such a period, the check for negative shares no longer stops a defective replica. A statement omits the running balance of an entry if the summaries' dates make it negative.
- **Test.** `TestRegionsWhoseSummariesFundEachOtherAreRestored`. The seeds that still fail have [another cause](lost-region-applied-lost-postings.md).
