# The state of a hold after a replay

Scripts: outage-capture-releases-hold, final-capture-leaves-hold-chargeable, exhausted-hold-ended-by-replay, summarized-expired-hold-refuses-excess, orphaned-hold-stays-voided,
replay-expires-extended-hold, reversal-after-expiry-leaves-unfunded and replayed-expired-hold-changes-deadline.

**Found by** a model that did not write the code, testing restores with a random workload of holds.

**Symptoms.** After a restore and a complete replay, a hold stayed released because a capture had been attempted during the outage. One took an excess capture after its final capture, and
others refused one although they had only expired or been exhausted. An extended hold expired a day early, an expired one had a new deadline and other totals, and an adjustment was in no feed.

**Cause.** The ledger inferred a hold's state from `Remaining == 0` and the kind of its last posting, and the command from the answered lines of the record. Neither knows enough. No record
has the expiries, so a replay applies them out of order. A restore's void looks like an end. An unanswered follow-up may have survived.

**Fix,** at cluster version 5, to which a restore now raises the cluster:

- A part of a hold stores how it is closed, and every follow-up whether a restore has released the hold or a replay has changed it. `IsEnded` reads those, and the completions use `IsEnded`.
- The command first looks up every unanswered hold and follow-up, and replays the survivors with the ledger's answer. A surviving part proves that the write was confirmed.
- It then sends each confirmed hold's settlement: what was captured, how much of that after the deadline, and what ended it. The ledger computes the state from that. If its own differs, it posts a
  restatement, a further part of the hold that reserves only what remains. The feed omits one that reserves nothing, and lookups of the write ignore it.
- The ledger overrules the record for a hold that no restore has affected, and wherever it has a capture, adjustment or end that the record lacks. The command's inferred expiry carries the start of its
  deadline, and has no effect on a later one. Any void after the deadline may follow an expiry.
- A lost adjustment or void of a released hold is a posting without effect, so the feed lists it. A replayed hold or adjustment stores the `hold_deadline` of its answer.
- A new hold on a shard with a summary numbers its follow-ups from its stream offset. A repeated hold otherwise found the surviving expiry of its summarized predecessor, and its money stayed held.

The first version had a gap, which its author found by reading: if one run reopened a hold, and a later run had its summarized void or adjustment, that was only recorded. It now takes effect.

| Option | Outcome |
| --- | --- |
| One condition per report, as they suggest | Rejected: the totals still depend on the order in which the expiry and the captures are replayed. |
| Restate every hold from the record | Rejected: timestamps can be ahead of the expiry clock, so that would change intact holds. |
| Look survivors up with `GetPayment` | Rejected: a closed region denies no ID, and the answer has no `hold_deadline`. |

**Cost.** A replay sends every confirmed hold twice, not only the unclosed ones. A lookup of a hold with several parts reads them twice. `escrowdb replay` needs cluster version 5.

**Tests.** `TestHoldTable` runs the command against real ledgers, and compares the hold and four further follow-ups with a run without the loss. It combines 16 histories, every position of a summary and
of the loss, surviving credits, a lost payee, five unanswered follow-ups and an outage beyond the deadline. All of its about 13,000 cells pass with `-whole-table`; by default it runs a sample of
those with an unanswered follow-up. `TestHoldSurvivesTwoRestores` draws histories, and loses any part of the first replay; 4,000 seeds passed. The other tests in `hold_table_test.go` cover the funding, the extension and the deadline, and `TestFeedListsAReplayedFollowUpOfAReleasedHoldOnce` the feed.
The simulator's records now have `null` lines, captures from the outage, and surviving writes without an answer.
