# Checks that were weaker than their promises

**Found by** a model that did not write the code, reviewing the checks against the promises. None of these is a bug of the ledger, but each could hide one.

| Check | What it accepted | What it requires now | Shown to fail by |
| --- | --- | --- | --- |
| Fault suite | Convergence within 60 s of the end of the load | Under load, every shard has a newer cut of every region within 5 s of the `heal` command, unless another fault follows. The audits are equal within 5 s of the load's end. | `TestLateConvergenceIsReported` |
| `bench-catch-up.sh` | Any `balances_seconds` | At most 5 s | A run whose heal was delayed by 6 s |
| `bench` | It skipped each history above 20,000 entries, and said nothing | No limit, and it always lists the account with the most entries | `TestHistoryOfTheHottestAccountIsChecked` |
| The Go checker | `hold_expired` or `hold_closed` for the void of an expired or exhausted hold | A confirmation, in simulations that start at version 5 | The cases `plain void` of `card_test.go` |
| `*_exactly_once` | Any number of changes for each write near a loss, and any ID with `.restore-` | One more change per part in the `repairs` of `report.json`. Advances and repayments only on repaired accounts, once each. `change_id`s are unique, and equal in all regions. | `remote_mutations.py`, as all below |
| `atomic_snapshot` | Any combination of advances from the destruction on, and anything in the restored region | The advances outstanding at one time within the snapshot's bounds, from the restored nodes' start on, in every region | |
| `date_not_behind`, `expiry_not_late` | Any lag during a restore, and in every region throughout an upgrade from the first release | At most the region's downtime, from its restart until it has a majority | |
| `unavailable_needs_partition` | Any region's outage and 5 s more. In `check.py`, also a region without a majority. | A partition, a closed peer, or a peer none of whose nodes has answered yet | |
| `retries_without_store` | An outage without a retry | A retry of the region's own ID in each outage of its store alone | |
| `no_safety_alarm` | An undecodable stream, archived history without an archive, a repair that keeps failing | None of them | |

`remote_mutations.py` was itself satisfied by one detected mutation per rule. It now requires each.

**Cost.** `bench` takes longer to verify, and holds the hottest account's entries in memory for every region at once.

**Runs,** on four cores of an overloaded machine:

| Run | Result |
| --- | --- |
| `record.py` and `check.py`, seed 1, 40 s | 43,324 calls, no violation |
| `upgrade.py` from `d572b19`, node by node under load | 159,193 calls, no violation |
| The loss and restore of `disasters.py` alone, without an archive, six times | No violation. The repairs were credits and one debit. |
| `remote_mutations.py` on the first of those | All 50 exercised rules reported each mutation. So did `retries_without_store`, with an outage added to the log. |
| `disasters.py`, three times | Never finished: the store was too slow once, and the replay twice. The parts before the loss of two runs were checked. |

Those two parts had violations that the overload may explain, but no cause was isolated:

- In both, retries timed out while one store was down, also in other regions. One retry of that region's own ID got 503, "needs archived history", once after only 40 ms.
- In both, the final audits were read during backfill, and differed in the digest of the history.
- In one, a restarted region took about 7 s to exchange messages with its peers. That gave 15 `rights_unavailable` after its nodes answered, 38 dates that were 6 s behind, and 298 stale reads.
  Two answers took 2.5 s. It did not recur in 22 later restarts of a whole region on real processes, some of them in a partition, and the transport has no back-off: it dials every 200 ms. The restarted region borrowed
  after 0.7 to 2.0 s, after 2.7 s with staggered starts, and after 1.8 to 4.7 s with 24 busy loops on the cluster's three cores. It refused nothing. So a lack of CPU is the likely cause, which is not proven.

**Still weak.**

- A client cannot tell whether a retried ID was archived, so `retries_without_store` relies on a random choice among old writes.
- A closed peer excuses every `rights_unavailable`, although only a debit above the balance may get it. The checker does not know which lost writes a region had.
- A simulation that starts below version 5 accepts both answers to such a void.
- No run had an advance, so the rules for advances have seen no real one. The bound of `date_not_behind` for the upgrade from the first release was not run.
