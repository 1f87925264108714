# Review of the tests that changed for version 6

## Problem

A fault test may be replaced only by one as strict, and somebody who did not write the change must check it. This is that check, by a model, for `faultsuite`, `conformance`, `sim`, `checker` and `e2e` from `74d0812` to `a190e8d1`.

## Method

It read the whole difference of the 141 files that the release has too. Of the 106 new files, it read each later change that removed an assertion or a constant. It did not read those files whole.
All runs were on a machine with a load average of 100 to 300.

## Loosened, and strict again

| Change | Finding | Now |
| --- | --- | --- |
| Seeds that add or retire a region start the 5 s of convergence when that has finished | The guarantees have that exception only for a split. The other regions could have lagged for 30 to 60 s after the heal. | `watchHeal` requires that each region which stays has all postings from before the heal within 5 s. 120 seeds with `--add-region` and 120 with `--retire-region` passed. The planted bug `retirement_delays_convergence` fails it. |
| The backfill between two releases repeats its partition up to four times (`a190e8d1`) | That is a rerun until it passes. The deposits began before the leaders had noticed the partition, so their records could wait in the sockets and overtake the net change. This cause is from reading: the failure was not reproduced. | One partition, whose deposits start once both regions report it. It passed 12 runs of 12. |
| The conformance suite has 5 Java and TypeScript instances, not 25 (`0f41203a`) | The reason, one saturated event loop, holds only for Node.js. | 25 in each language, with the same limit of 2.5 s. Those of TypeScript run in five processes. `TestFaults` passed three runs on three cores. The slowest payments took 1.9 s in Java, 1.7 s in TypeScript and 0.7 s in Go. |
| The console's tests accept "Slow node" for "Healthy" | The console showed "Slow node" in place of "Lagging", so a lag that never ended would have passed. | The console shows "Lagging" first. "Slow node" now replaces only "Healthy" and "Ready", and one test requires the exact texts. |
| A simulated retirement's limit is extended for postponed holds (`4ddb6a7d`) | The postponement is documented, and the extension is granted once. But it excused any unmet condition. | It applies only while the retirement waits for open holds. |
| The test of a killed hub replaced that of a killed proxy | It bounded only the reads. | It has the 100 ms for a payment again. The slowest takes 49 ms. |
| A region is added after a restore with a summarized period | The test only logged whether there was one. | It requires one. |

## Changed, and accepted

| Change | Verdict |
| --- | --- |
| A leader of 24 shards may have 1,150 messages/s, not 1,000 | **Looser, and not restored.** It has 1,067. The hub [moved messages](hub.md) from the followers to the leaders, and halved the latency of reads. The test now bounds a follower too, at 600 for its 558, which it did not before. |
| An idle gateway may have 26 and 33 packets/s, not 20 | It has 24 and 30, since it [reports its cost](gateway-routes.md). The target is 100, and another test allows it to send nothing but those reports. |
| The history before an added region's seed has 60 s | The promise is about balances, and a seed has those. `watchHeal` now covers the other regions. |
| A cluster of one region draws no damaged upload and no `two_regions` | Both need a peer by definition. Only the seeds that add a second region, or retire one of two, have such a phase. |
| Restore seeds that are divisible by 3 have no closures | Closures add waits between the rounds. These seeds keep the earlier timing, and the other two thirds have closures. |
| A session read at a dead leader may take 80 ms, not 50 | The documented silence became 40 to 60 ms. It takes 71 ms, and an election at least 170. |
| A closed set's sum may exceed its expected value after a restore | Only by the advances to its own members. Before, one test skipped the rule after any advance. |
| The terms that a rolled-back region won after its copies may be won again | No node can know them. All other terms are still checked. |
| No membership change starts while the rollback fault waits for recovery | The limit is the same, and the moves in progress must meet it. |
| A hold's delay after a repair of the clocks, an overdue hold after the load | Stricter. The delay had no bound, and the clocks now stay wrong during the verification. |
| The fault suite opens with `--accept-data-loss`, and a second load is not exclusive | The command needs the option without a replay, and other tests require its refusal. The first load is still exclusive. |
| Tests of proxies, redirects, late replays and cluster versions 3 and 4 are gone | So are the mechanisms. |
| A sender pays no CPU time for entries that are committed already | It changes the model of `--charge-cpu`, in favour of a leader that serves a returning follower. Its figures from before `40b494f6` do not compare. |

## A check that was wrong

`--seed 38 --faults split_shards,loss,local_delay` had equal audits only 5.01 s after the heal. Its net changes were applied after 1.3 s, and its last call ended after 2 s. But a transaction that borrows
continues after its call has timed out, and the last one was decided after 4.3 s. No audits can be equal before that, and the guarantee does not say that they are.

Such a run must now have the balances and the history of everything up to the last answer in every shard within the 5 s, which `watchPostings` checks without a request. Only then does the limit for equal audits count
from the late transaction. Any other run is checked as before.

A second model has reviewed that. The check is **looser than before for such runs, and as strict as the promise**: a posting that is made after the heal cannot be in all regions before it exists, as under any load, and it gets
its own 5 s. If an earlier posting or its history is missing at 5 s, the old limit applies and the run fails. Two limits remain: the exception does not ask whether the late transaction has borrowed, and its first 5 s are
checked in one replica per shard, not through the API. The time for which such a transaction can continue is now [documented](../docs/transactions.md).

## Changes after `a190e8d1`

| Change | Verdict |
| --- | --- |
| The two expected failures of a split with a summary now pass, through the lock (`63af4d2a`) | Their assertions are as strict, but they no longer reach a split with a summary, which an overlapping command can still cause. That had lost its known issue. It has one again, and its restore has an expected failure. Its relay has no test. |
| The simulator's split locks the regions, and a hasty one no longer commits while history is missing | Narrower, like the command, and `verifyHistories` adds a rule. `TestRegionThatLacksInheritedHistorySplitsAgain` keeps the other case. The simulator has its own loop, so no test had run the command's locks, which [had a bug](bugs/interrupted-split-keeps-locks.md). |
| The replay of a credit after an unapplied restriction is no expected failure any more (`4e8dab06`) | Stricter: both kinds of restriction, exact balances and a second run. |
| The random replay draws at most four closures of an account, after a seed with six had failed (`8941694e`) | A narrowed workload, but declared: the known issue names five closures, and `TestReplayForwardsUnderTheFirstOfFiveClosures` is its expected failure. The test checks only that every debit is funded and that the sum is right, not each balance. |
| A shortfall with `local_only` is expected to have `rights_unreachable` (`a1012ec4`) | As strict. The contract has changed, and the checker has a further rule. |
| The tests of the backlog rule (`f56a73a1`) | They had no client that retries. They are gone with [the rule](input-backlog.md#why-it-was-removed). |
| The independent check expects `replay` to exit with 1 if it lists a forwarding transfer | It follows the command, and still requires the exact status. Only its author has reviewed this. |

## Planted bugs

The first full run had two failures:

- `restore_waits_for_late_net_change` was missed. Its test's drawn run no longer had a net change that was dated after the fence, and neither had 20 seeds. The test is now scripted, and fails if that setup is missing.
- `split_before_credits_arrive` seemed to be caught by seed 38, which failed without it too, as above.

At `1b9a25b8` all 276 were caught: 137 by seeds, of which 97 was the highest, 114 by scenario files and scripted runs, and 25 by unit tests. Three had to be repeated. Two had not built, since files of the build cache were deleted during the run. That is the likely cause for `payee_page_leaves_clock` too, whose build output was not kept, as it now is.
At `56ce0f66`, 42 that concern splits, restores and replays were run, and caught. `busy_shard_gets_no_more_gateways` was caught in both full runs. It had been missed while its test was not in `scenarioTestPattern`.

These rules had none. Each has now, with a test that needs no drawn seed.

| Rule | Bugs | What the review found |
| --- | --- | --- |
| [A net change restarts after a split](bugs/overlap-after-split-stops-cuts.md) | 3 | A scripted run shows the stall with a relay, and that the rule ends it once the relay has backfilled from the receiver. |
| The compaction after a split | 4 | No test needed the reset of the audit's cache. One does now. |
| The successor's archive check | 5 | No test needed the wait for the check, which had always finished before the drain. One now stops the store. |
| The choice of the uploader | 2 | No test had a dead uploader. |
| The feed's merge | 5 | No test had a change that arrives after a later one, or a shard without changes that bounds the final time. |
| The pace of streams, and the delay of reads | 10 | The tests caught all. |
| A gateway's common turn for all leaders | 1 | It had no test. |

Reading their code found no wrong answer.
