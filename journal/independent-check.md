# Independent check

A model that wrote none of the product checked the promises of the README and docs on real processes, at commit `dfce891`,
built from a fresh clone, on 8 cores of a busy machine. **No run had a wrong answer or lost a write. Four runs failed timing
rules**; see [Timing failures](#timing-failures). The previous check, at `9e6645b`, had no violation.
[A later check](#the-check-at-740c13e) extended the scripts, and explains the late answers.
[The next](#the-check-at-d35097b) has three new findings, and [another](#the-check-at-c147d47) checks their fixes.
In [a later one](#the-check-at-77f523b), every run passes. A heal through a region that has just restarted, which [took 6.1 s](#the-check-at-c196b28), only just meets the 5 s.
[Another](#the-check-on-separate-machines-at-38eac3f) ran on separate machines, and has one open finding.
[The latest](#the-check-of-cluster-version-6) covers the operations of cluster version 6, and found three wrong answers, which are fixed.

## Promises and evidence

The rules are those of `scripts/independent-check/check.py`, which shares no code with `internal/testtools/checker`.

| Promise | Rules |
| --- | --- |
| A confirmed payment is durable, and all regions agree within 5 s of a heal | `durability`, `convergence`, `equal_digests` |
| The same after a catch-up by net changes, with leaders killed around the heal | `catch_up_balance`, `catch_up_convergence`, `net_changes_used` |
| It appears exactly once in every region's entries, statements and feed | `*_exactly_once`, `equal_statements`, `statement_final` |
| One outcome per ID, in any region; another body is a conflict; similar IDs stay distinct | `single_outcome`, `conflict`, `lookup`, `unused_id` |
| No overdraft, and no right lost or duplicated | `no_overdraft`, `shares`, `exact_rights` |
| Transfers are atomic and money is conserved, also in a partition | `atomic_snapshot`, `conservation` |
| A client reads its own writes, with the token in another region | `read_your_writes` |
| A node that is not paused answers by the deadline, with a documented status | `deadline`, `valid_answer` |
| An isolated region keeps paying | `isolated_region_pays`, `always_confirmed` |
| A covered debit is not refused during an election, or if it starts over 1 s after a heal | `no_false_refusal`, `unavailable_needs_fault` |
| Captures and refunds stay within their limits; holds expire; freezes hold | `captures_within_hold`, `refunds_within_payment`, `hold_expired`, `account_frozen` |
| Membership changes, restores under load, and full, corrupt and rolled-back disks | The fault suite |

New in this check:

- IDs mix text and time-ordered names, also at both limits of the short encoding. One account per region takes about 190
  similar IDs: of 1 and 64 characters, and time-ordered ones that differ in one character.
- The whole state is read, and about 1,500 writes are looked up and retried in random regions, in four phases: after the last
  heal, a crash of all nodes, a restore of one region, and a restore of all.
- The fault of a single node no longer excuses `rights_unavailable`.
- `check.py` found each of five errors that were planted in a record.

## Runs

| Run | Seed | Confirmed | Result |
| --- | --- | --- | --- |
| `bench`, `peak`, SDK, 8,000/s; two 45 s partitions, three leader kills around each heal | 40251 | 944,251 | No violation; 80 net changes; converged in 2.7 s |
| `record.py`, `mixed`, 50 s | 40252 | 4,199 | No violation |
| `record.py`, `catch-up`, 60 s | 40253 | 5,515 | 5 `catch_up_convergence` |
| The same, 100 s, two at once | 40254, 40255 | 7,007, 7,266 | 19 `catch_up_convergence`, 2 `deadline` |
| The same, alone, with the readers started before the heal | 40255 | 14,190 | 6 `deadline`; all five heals converged in time |
| The fault suite | 40256 | | 20 passed; the failover measurement was skipped |

The `bench` run overloaded its cores, and refused 22,352 covered debits, which its checker allows in a run with faults. In it, one
node once dropped a 70.9 MB envelope for exceeding the transport's 64 MiB: `sendEnvelopes` does not limit an envelope's size.

## Timing failures

No limit was changed.

- `catch_up_convergence`: the recorder sent these reads 4.9 to 6.6 s after the heal instead of 4.5 s, and every balance was
  right. Moving the kill to another thread did not help. Starting the readers' threads before the heal, to read at 4.2 s, and
  running one cluster at a time did.
- Six `deadline`: all threads of the recorder stopped for 2.3 to 2.6 s. Python's garbage collector is the suspected cause, and
  is now disabled. No run above includes that change.
- Two `deadline`: a 504 was recorded after 2.5 s for a 2 s timeout, while two clusters shared the cores. The record does not show
  whether the node or the recorder was late; see [The two late answers](#the-two-late-answers).

## Not covered

- Power loss, partitions within a region and clock steps, which only the simulator injects.
- Partitions longer than a minute, several hosts, and the performance figures.
- Blocked UDP. Standbys and probes were enabled at every heal, but the record does not show which connection carried it.

## Following the docs

The README's demo and dev cluster, the integration guide, and the dev cluster's backup and restore ran as written. The README's
last read can precede convergence, and then lacks the withdrawal. The deployment guide was only read.

## After the last fix

At `dbeaede`, the product's author reran the unchanged `mixed` schedule with seed 40252: 50,409 calls and no violation.
The `catch-up` schedule with seed 40255 had 78,684 calls, seven heals and no violation.

## The check at `740c13e`

Another model that wrote none of the product reviewed the scripts and ran them on 8 cores of a busy machine. The nodes' data was on
tmpfs, so no result includes a disk's latency. **No run had a wrong answer or lost a write. Unary gRPC missed deadlines** in two runs.

### Gaps in the earlier rules

| Gap | Added |
| --- | --- |
| No response was always valid, so a node could crash unnoticed | `running_node_answers` |
| So were 429, 503 and 504, also in a healthy region | `local_write_available` |
| A deposit, or a write sent before the fault, satisfied `isolated_region_pays` | `isolated_region_debits` |
| One blocked link or 5% loss excused `rights_unavailable`, although the docs promise a relay or a timeout | `unavailable_needs_partition` |
| `conservation` compared two of the server's own numbers, and passed on an empty list | `audit_totals` |
| A rule without a matching answer passed | `rule_exercised` |
| History was read only after the faults, and a statement's order and running balance were not checked | `final_balance_stable`, `live_feed_exactly_once`, `live_entries`, `statement_order`, `running_balance` |
| No opening during a fault, `local_only`, capture after a void, debit after an unfreeze, or invalid input | `new_account_known`, `local_only`, `hold_lifecycle`, `hold_state`, `account_unfrozen`, `invalid`, `invalid_payee` |
| Alarms were not read | `no_safety_alarm` |
| The load without backlogs left the history files empty, so a restart only replayed the write-ahead log | About 40 MB of postings before the faults, and as much during them |
| No rolled-back or corrupt disk, and no membership change | The `maintenance` schedule |

Each of the 20 new rules reported an error that was planted in a record. Run `catch-up` for at least 70 s, which gives three heals.

### Runs

| Seed | Run | Confirmed | Result |
| --- | --- | --- | --- |
| 91001, 91002 | The earlier scripts: `mixed`, 50 s; `catch-up`, 60 s | 6,325; 9,776 | No violation |
| 91003 | `maintenance`, 50 s | 6,843 | 134 `captures_within_hold`: the checker expected the card holds' total of 800 from the new holds of 10. None once corrected. |
| 91004, 91005 | `mixed`, 80 s; `catch-up`, 60 s | 9,572; 6,264 | No violation |
| 91006, 91007 | `catch-up`, 100 s, two at once | 8,534; 8,297 | No violation |
| 91008 | `maintenance`, 90 s | | The recorder failed while corrupting an empty history file. The next runs write history first. |
| 91009, 91010 | `maintenance`, 80 s; `mixed`, 70 s | 12,287; 10,311 | No violation. All six damaged disks were quarantined. |
| 91011 | `bench`, `peak`, unary gRPC, 5,000/s, with partitions and kills | 286,816 | 10,218 violations; the 100 listed are `deadline`. The digests agreed. The generator lagged. |
| 91012, 91013 | The same at 5,000/s and 1,500/s, with two nodes of a region killed for 5 s | | 5,195 violations; none |
| 91014, 91015 | At `96e82fa`: `catch-up`, 70 s; `mixed`, 50 s | 10,651; 13,313 | No violation |

### The two late answers

The recorder is very probably at fault. It now reads each connection's `TCP_INFO`, which gives the kernel's time from the request's
last byte to the response's, and `node_deadline` limits that time to 2.15 s. The `deadline` rule is unchanged.

- With two clusters on the same cores, as then, 203 answers of 504 took 1.976 to 2.036 s in the kernel and up to 2.36 s in the
  recorder. It added up to 1.17 s to other calls; its threads share one interpreter lock. No call reached 2.4 s again.
- Both old answers have the router's message, which is returned only if it precedes the handler's timer of 2.1 s, barring a stall
  of the whole process. Both nodes answered other requests in 0.07 to 0.2 s around the deadline.

### Findings

- **Unary gRPC above 4,096 calls per connection.** While a region has no majority, each call stays for 2 s. The surviving node's
  goroutine count stopped at 4,168, the limit on concurrent streams plus its own. Further calls wait in the client, where
  `Request-Timeout` is not running, and never get the retryable error for overload. JSON probes of that node took at most 2.0 s.
- **A false clock alarm after a pause.** A resumed node can raise `the wall clock is ahead of the other nodes`, although all nodes
  share a clock. It probably takes the messages that queued during the pause as current samples. In five trials, a hold that
  expired during the pause was still refused.
- **A log line that is not JSON**: `ERROR: Failed to write response`, after a client had closed its connection.

The recorder still makes only a few hundred JSON calls per second. It does not cover the SDK, `Execute`, token scopes, CSV
statements, hints, full or slow disks, or a net change through a relay.

## The check at `d35097b`

A third model that wrote none of the product repeated the check after the last fix, with the data on a real disk. Seeds 92001 to 92010
ran two clusters at a time on 7 cores each, and the others one cluster on 14. **No run had a wrong answer or lost a write. The
`catch-up` run and three JSON runs failed**; see [New findings](#new-findings). No rule was changed, and every run is listed.

| Seed | Run | Confirmed | Result |
| --- | --- | --- | --- |
| 92001 | `record.py`, `mixed`, 70 s | 8,485 | No violation |
| 92002 | `catch-up`, 75 s | 8,263 | **26 violations**, all from six refused holds. The three heals converged in time. |
| 92003 | `maintenance`, 80 s | 12,273 | No violation |
| 92004, 92005 | `bench-faults.sh mixed`: SDK, 2,000/s; unary gRPC, 1,000/s | 67,911; 34,041 | No violation |
| 92006 | The same with JSON, 1,000/s; again, to count connections | 34,361; 34,362 | **673 and 414 violations**; those listed are `deadline` |
| 92006 | The same, with 20,000 connections per node allowed in the generator | 34,364 | No violation |
| 92007, 92010 | `pauses`, `card`, SDK, 2,000/s; again, to read the alarms | 119,638; 119,163 | No violation |
| 92008 | `full_disk` of one node and then of a region, unary gRPC, 1,000/s | 34,214 | No violation |
| 92009 | `features.py`, 6,651 calls | | No violation |
| 92011, 92013 | `majority`: unary gRPC, 5,000/s; SDK, 10,000/s | 171,152; 339,166 | No violation |
| 92012 | `majority`, JSON, 5,000/s, with 20,000 connections allowed | 170,240 | **1,757 violations**; those listed are `deadline` |
| 92014 | `bench-catch-up.sh` through a relay, 100 s at 10,000/s | 1,134,044 | No violation; 24 relayed net changes; balances in 1.45 s |
| 92015 | The same on one shard, 150 s at 20,000/s | 3,240,870 | No violation; 6 relayed net changes; balances in 1.45 s |
| 92016 | As 92014, for 70 s, with a client that polls 30 accounts in every region | 848,880 | No violation; it saw every deposit 0.8 to 1.6 s after the heal |

- The generator's lag p99 exceeded 10 ms in every gRPC and JSON run, so their latencies are not measurements.
- `convergence_seconds` was 5.9 for 92014 and 10.3 for 92015. It includes five audits in sequence, of 1 and 3 million accounts; one of
  1 million took up to 1.0 s. The 1.45 s are from the nodes' own lag, which is why 92016 measured from a client.
- `bench` does not check refusals of covered debits during faults. The `majority` runs had 114 to 196, and `full_disk` 19, without a
  partition. The docs allow them once a shard has had no leader for 5 s, as in these runs; their times were not checked.
- A temporary program called all 24 unary gRPC methods with an unknown token and one of each scope, and `Execute` with an unknown, a
  read and a write token, which it then revoked. Every answer was as documented.

### The earlier findings are addressed

| Finding | Commit | Evidence |
| --- | --- | --- |
| Unary gRPC missed deadlines | `d18ed0a` | 92011, in which two regions in turn lost two nodes for 5 s |
| A false clock alarm | `17a8247` | None after 12 pauses of up to 15 s |
| A log line that is not JSON | `d35097b` | 40 reset connections logged that error 11 times, each as JSON |

### New findings

- **An account that has just become busy is split by a single debit.** Its estimators start empty, and `reviewBusy` runs 50 ms later. In
  92002, `ap.guard` had made 22 holds of 10 at home, and 18 withdrawals of 1 elsewhere. The streams show that, 0.3 s after a withdrawal
  of 1 in `sa`, `ap` granted 519,839 of its 519,855 to `sa`. It kept 16, the floor of 16 mean debits. A partition began about then, and `ap`
  refused six holds of 10 on a balance of about 1,000,000. Its share was 8, so the refusals were correct. But `docs/rights.md` says that
  the split follows each region's debit volume, so that it lasts through a partition.
- **`bench --interface json` queues requests in the client**, above `maxConnectionsPerNode` of 1,024, and `--check-deadlines` attributes the
  wait to the node. While its region had no majority, the surviving node stayed at 1,214 file descriptors. With the limit raised it reached
  1,895, and the same seed passed.
- **An HTTP request beyond a node's 8,192 connections gets no answer.** With 8,192 idle keep-alive connections, a read and `/healthz` each
  got nothing in 4 s. `docs/api.md` lists the limit, but the promise of an answer by the deadline has no such exception. In 92012 the
  surviving node had 8,041 descriptors in one sample. The generator also lagged by up to 279 ms, so that run's cause is not isolated.

A resumed node can also log the alarm `the disk is stalled`, probably if it was paused during a sync.

### Review of changed tests

| Change | Result |
| --- | --- |
| `8f3ed3a`, the fault suite's record | As strict. The limit of 500 ms, the windows, filters, workload and seed are the same; `requireConfirmation` also accepts a payment scheduled in the very nanosecond of its start. Latency still runs from the scheduled start. The GC and thread settings apply to the test process alone, after the nodes' settings are fixed. `shardSet` holds at most 8 shards, and the suite has 4. |
| `7c49387`, `TestAdmissionFollowsCapacity` | As strict: 90 to 150 ms instead of 150 to 250 ms, with the same load. No unit test now shows that the limit settles at 200 ms on a node whose usual latency exceeds 120 ms; the new one checks only the choice of target. |
| Other tests since `740c13e` | Additions, one extracted helper and one comment |

### Still not covered

Power loss, slow disks, a real `ENOSPC` (a file size limit stood in), partitions within a region, clock steps, client TLS, several
hosts, and the performance figures. No error was planted to test the rules of `features.py`.

### The failed seeds after `21011ed` and `be5d983`

Those commits address the three new findings. Only the failed seeds were repeated, once each.

| Seed | Confirmed | Result |
| --- | --- | --- |
| 92002 | 6,416 | No violation. The schedule reached only two partitions, and the failure was in the third, so this does not confirm the fix. |
| 92006 | 34,360 | No violation |
| 92012 | 170,159 | **7,449 violations**; those listed are `deadline`. The node's highest sample was 8,342 descriptors, below both new connection limits. The generator lagged by up to 513 ms, more than the rule's slack of 400 ms, so the cores were probably saturated. The node's own times were not measured. |

## The check at `c147d47`

A fourth model that wrote none of the product checked `21011ed` and `be5d983`, on 10 cores and a real disk. The `majority` runs had the
cores alone, as did the second run of 92002 after its first 20 s; the others ran two clusters at a time. **No listed violation is a wrong
answer or a lost write. Five runs failed `deadline`, and the fix of the placement is incomplete.** No rule was changed, and every run is listed.

| Seed | Run | Confirmed | Result |
| --- | --- | --- | --- |
| 92002 | `catch-up`, 75 s | 5,776 | No violation, but the load ended before the third partition, which had failed |
| 92002 | The same, to reach that partition | 5,553 | **1 `deadline`**: 2.43 s in the recorder, 2.00 s in the kernel. Again only two partitions. |
| 93001 | `catch-up`, 75 s; two partitions | 5,065 | **5 `deadline`**: 2.49 to 2.56 s in the recorder, 1.99 to 2.01 s in the kernel |
| 93002, 93003 | `mixed`, 70 s; `maintenance`, 80 s | 6,917; 10,204 | No violation |
| 92004 to 92006 | `bench-faults.sh mixed`: SDK, 2,000/s; unary gRPC and JSON, 1,000/s | 67,893; 34,250; 34,258 | No violation |
| 92007, 92008 | `pauses` and `full_disk`, as before | 119,474; 34,215 | No violation |
| 92009 | `features.py`, 6,618 calls; then the gRPC scopes and reset connections, as before | | No violation |
| | `call_limit.py` | 10,000 | No violation |
| 92012 | `majority`, JSON, 5,000/s; again, with a tracing generator | 169,170; 170,552 | **309,071 and 337,375 violations**; those listed are `deadline` |
| 92011 | `majority`, unary gRPC, 5,000/s | 171,339 | **49 `deadline`**, of 2.40 to 2.49 s |
| 92013 | `majority`, SDK, 10,000/s | 339,321 | No violation |

### Findings at `c147d47`

- **The call limit works.** Of 10,000 deposits, 8,192 blocked and 1,808 got 429 within 0.37 s. Meanwhile reads got 429 within 5 ms, and
  `/healthz` 200 within 3 ms. The blocked ones got 504 within 20.38 s for a timeout of 20 s, and every retry was applied once.
- **A busy account's home share still falls to 16, and oscillates.** `ap` opened 1,000,000 and made some withdrawals of 10, 50 ms apart.
  Then `sa` withdrew 1 every 0.6 s. On 3 of 16 accounts, with 12 or 15 debits at home, `ap`'s share went like 442,882, 16, 404,988, 16.
  Once isolated, `ap` refused a withdrawal of 20 from one. The probable cause, from reading the code: the regions' leaders start their
  estimators at different debits. `ap`'s has seen no debit at home, so it keeps only the floor once 12 debits have removed the prior. `sa`'s
  has seen one, and grants the rights back.
- **JSON at 5,000/s overloads the generator.** Its lag p99 was 3.0 s, and a payment took up to 59 s. In the traced run, 9,530 round trips exceeded
  2.4 s, after waiting a median of 0.43 s and up to 4.6 s for a connection. No response took over 2.22 s in the kernel, but 7,257 of those
  round trips ended without one, so the nodes are not cleared. The earlier 1,757 violations were on 14 cores.
- **Unary gRPC at 5,000/s** passed on 14 cores and failed on 10. The generator lagged by up to 166 ms; the cause is not isolated.

The relayed catch-up runs, 92014 to 92016, were not repeated. [Still not covered](#still-not-covered) applies, and no error was planted to test
`call_limit.py`.

## The check at `44fa3e9`

A fifth model that wrote none of the product gave every client its own cores. The recorder had 2, and its cluster 8 or 10. In the `majority`
runs the generator had 10, the nodes 21, and a probe 1; the probe sent 60 reads/s to each surviving node. **No run had a wrong answer or
a lost write. One of three JSON runs at 5,000/s failed `deadline`, and a node stayed overloaded for 42 s.** Every run is listed.

| Seed | Run | Confirmed | Result |
| --- | --- | --- | --- |
| 92002, 93001 | `catch-up`, 115 s and 75 s; seven and five partitions | 29,300; 20,652 | No violation |
| 94002, 94003 | `mixed`, 70 s; `maintenance`, 80 s | 16,567; 17,971 | No violation |
| 92011 | `majority`, unary gRPC, 5,000/s | 171,157 | No violation; the slowest probe took 2.01 s |
| 92012, 94013 | `majority`, JSON, 5,000/s | 170,073; 169,731 | No violation; the slowest probes took 2.36 s and 2.19 s, against a limit of 2.4 s |
| 94012 | The same | 169,832 | **59 violations**; those listed are `deadline`, of up to 2.56 s |
| 94009 | `features.py`, 6,606 calls | | No violation |
| | `call_limit.py` | 10,000 | **1 `deadline`**: 20.435 s against a limit of 20.4 s |
| | The same with tracing; then without garbage collection | 10,000 each | No violation: 20.393 s; 20.035 s |

### Findings at `44fa3e9`

- **JSON overload can outlast the fault.** In 94012, `eu` had its majority back by 24 s. From then until 66 s, `eu-3` rejected 828 of 840
  gRPC probes, although new payments ended at 35 s. A rejection took up to 1.6 s, so the node itself was slow. A payment took up to 49 s, and
  1.9 million attempts had no final answer, against 8.5 s and 0.1 million in the runs that passed. The probable cause, not profiled: the generator retries
  after 20 ms, and rejecting those retries uses up the node's CPU. The node probably caused the late answers too: the generator lagged by at most 110 ms,
  but no probe exceeded 2.4 s. The generator's lag p99 was 14 ms in 92012 and 39 ms in 94012, above the 10 ms of a valid latency measurement.
- **`call_limit.py` measured its own garbage collection.** In the traced run, a collection of 335 ms preceded the sending of the slowest request, and no
  response took over 20.012 s in the kernel. The script now disables collection, as `record.py` does. Its limits are the same; nobody else has reviewed that change.
- **The floor holds.** On the same 16 accounts, the lowest home share was 19,869 of 1,000,000 instead of 16, and the isolated home confirmed all
  8 withdrawals. Nine accounts oscillated, by up to 550,000 per debit.

### Review of `dcbe03a`

The simulator was wrong. In seed 4676, `eu-3` had a corrupt disk, and an operation on the disk of `eu-2` stalled from 4.94 s for 3.29 s. The
5 s of convergence started at the heal, at 6.58 s, but `eu` could elect no leader until 8.29 s. The seed converges 5.14 s after the heal with the old
simulator and 2.91 s with the new one, with or without the new floor. Counted from the end of the stall, the old run took 3.5 s.

The limit and the rules are the same, and all 18 planted bugs are caught. The fault is slightly milder: a heal, or the end of an overlapping
`slow_disk` on that node, now shortens a stall. Waiting for the stall to end, as `healAll` does for pauses, would have kept its length.

The other schedules of `bench-faults.sh`, and so the SDK, were not repeated. [Still not covered](#still-not-covered) applies.

The change to `call_limit.py` was reviewed by a model that did not write it. It only disables the script's garbage collector, and its
limits and load are the same.

Adding back-off to the generator would probably make seed 94012 pass, but it would weaken the workload, so it was not done. The cost of
rejecting a JSON request is the next thing to profile.

## The check at `ecaf6ad` and `c4a72bf`

A sixth model that wrote none of the product checked the [fix for retry storms](retry-storms.md), and then `c4a72bf`, which fixes the first finding below.
Clients had their own cores. The `majority` runs, `call_limit.py` and `rejections.py` ran one at a time, on the same cores as at `44fa3e9`; the others ran two or
three at a time. **No listed violation is a wrong answer or a lost write, and seed 94012 passes unchanged. At 10,000 JSON payments/s a node still
misses deadlines.** No rule was changed, and every run is listed. The old generator is `bench` of `280a331`.

| Run | Seeds at `ecaf6ad` | Seeds at `c4a72bf` | Result |
| --- | --- | --- | --- |
| `majority`, JSON, 5,000/s, old generator | 94012 three times, 92012, 94013 | 94012 three times | No violation; the slowest probe took 1.72 s |
| The same, new generator | 94012, 92012, 94013 | | No violation; 1.80 s |
| `majority`, JSON, 8,000/s: new generator; old one, traced | 95015; 94012, 95023 | | No violation |
| `majority`, JSON, 10,000/s, traced | 95021, 95022 | | **607 and 78 violations**; those listed are `deadline` |
| The same with `GOGC=1000 GOMAXPROCS=10` in the generator, untraced | 95021 | | **526 violations**; those listed are `deadline` |
| The same with those settings, traced | 95021 | 95021 three times | **14 `deadline`** in the last run, none in the others |
| `majority`, unary gRPC: 5,000/s; 12,000/s | 95011; 95016 | 96011 | No violation |
| `majority`, SDK, 10,000/s | 95013 | 96013 | No violation |
| `mixed`: SDK, 2,000/s; unary gRPC and JSON, 1,000/s | 95004; 95005, 95006 | 96006 (JSON) twice | No violation |
| `full_disk`, with the same interfaces and rates | 95014; 95008, 95010 | 96008 (gRPC) | No violation |
| `pauses`, `card`, SDK, 2,000/s | 95007 | 96007 twice | No violation |
| `record.py`: `mixed`, 70 s; `catch-up`, 115 s and then 75 s; `maintenance`, 80 s | 95001 to 95003 | 96001 to 96003 | No violation in 549,400 calls |
| `features.py` | 95009 | 96009 | No violation |
| `call_limit.py` | Once | Once | No violation |
| `rejections.py`, by timeout | 2 s; 20 s twice | 20 s; 60 s | **Both runs with 20 s failed at `ecaf6ad`** |

The generator's lag p99 exceeded 10 ms in most JSON runs above 5,000/s and in three others, so their latencies are not measurements.

### Findings at `ecaf6ad` and `c4a72bf`

- **Delayed rejections filled a healthy node's listener; fixed.** The new `rejections.py` sends 4,000 writes/s with the IDs of an isolated region. With a timeout of
  20 s, each 503 held its connection for up to 8 s, and the node's descriptors rose by 2,000/s to 16,543. Local deposits then took up to 11.4 s, and `/healthz`
  9.2 s. The slowest deposit took 0.014 s at `280a331`, and 0.13 s both at `c4a72bf` and in a build that only capped the delay at 0.8 s.
- **With its default settings, the generator causes the late answers at 10,000/s.** A traced copy read `TCP_INFO` for each slow response, and waited 15 s instead of
  2.5 s. Its 672 late attempts took at most 2.008 s in the kernel. It added up to 0.66 s before sending and 0.90 s after the arrival, with all 8 threads busy.
- **With a faster generator, a node is late; not fixed.** The 14 late answers came from the region without a majority, and took 2.400 to 2.416 s in the kernel, on
  reused connections without retransmissions. The generator added at most 7 ms. Each reported a timeout after 1.51 to 1.52 s, so 0.9 s passed in the node, which had two
  threads, before the submission or after the expiry. The other three traced runs' maxima were 2.02 to 2.20 s. The 100 listed of the 526 were also all in the region
  without a majority, so the node probably caused them too.
- **Early timeouts stay within their limit.** No probe with a timeout of 2 s got that error before 1.501 s.
- **The machine's disk very probably filled** with the directories of earlier runs during the first runs of 96006 and 96007. Both clusters logged `storage failed` and
  truncated lines, and payments took up to 46 s. They recovered without a violation. Both were repeated, to test the intended faults alone.

The relayed catch-up runs, the gRPC token scopes and the fault suite were not repeated. Freezes under early timeouts and the limit of 12,288 open calls were not probed.
[Still not covered](#still-not-covered) otherwise applies.

## The check at `fd24e0b`

A seventh model that wrote none of the product repeated the check of [every promise](../docs/guarantees.md#promises), with the cores and the concurrency of the
previous one. **It failed: at 10,000 JSON payments/s a node still misses deadlines. No listed violation is a wrong answer or a lost write.**
The number of runs was fixed beforehand, no rule was changed, and every run is listed.

The failed test, unchanged: `majority`, JSON, 10,000/s, seed 95021, traced, with `GOGC=1000 GOMAXPROCS=10` in the generator. The limit is 2.4 s.

| Run | Violations | Slowest answer in the kernel | Slowest probe |
| --- | --- | --- | --- |
| 1 | **1 `deadline`** | 2.244 s | 2.04 s |
| 2 | 0 | 2.332 s | **2.98 s** |
| 3 | **137**; those listed are `deadline` | **2.500 s** | **2.97 s** |
| 4 | 0 | 2.012 s | 1.83 s |
| 5 | 0 | 2.036 s | 1.75 s |
| 6 | 0 | 2.156 s | 1.84 s |

| Other runs | Seeds | Result |
| --- | --- | --- |
| `majority`, JSON, 5,000/s, old generator | 94012 three times | No violation; the slowest probe took 1.69 s |
| `majority`: JSON, 8,000/s; unary gRPC, 5,000/s; SDK, 10,000/s | 97015; 97011; 97013 | No violation; 1.90 s |
| `mixed`: SDK, 2,000/s; unary gRPC and JSON, 1,000/s | 97004; 97005, 97006 | No violation |
| `full_disk`, with the same interfaces and rates | 97014; 97008, 97010 | No violation |
| `pauses`, `card`, SDK, 2,000/s | 97007 | No violation |
| `record.py`, `mixed`, 70 s | 97001 | **1 `unavailable_needs_partition`** |
| `record.py`: `catch-up`, 75 s; `maintenance`, 80 s | 97002; 97003 | No violation |
| `features.py` | 97009 | No violation |
| `call_limit.py`; `rejections.py` with 20 s and 60 s | | No violation |
| The new `open_calls.py`, twice | | No violation |
| The same at `ecaf6ad`, as a control | | Fails as expected: freezes time out, and 13,796 calls are open |

The generator's lag p99 exceeded 10 ms in the JSON runs above 5,000/s, so their latencies are not measurements.

### Findings at `fd24e0b`

- **The node was late in run 3; not fixed.** The 134 traced late answers took 2.424 to 2.500 s in the kernel, on reused connections without retransmissions.
  The deduction worked: 111 of them lost 0.38 to 0.46 s of their timeout and expired after about 1.2 s, and the other 23 lost at most 0.04 s. In both groups about 0.9 s
  more passed in the node, as at `c4a72bf`. So that time is not the wait in the socket. It is probably the wait for a CPU between the expiry and the write; it was not profiled.
- **Unary gRPC calls to the same node are late too.** In runs 2 and 3, 17 probes took 2.43 to 2.98 s, while the same process got another region's answers within 0.12 s.
  The checker does not see the probes, so run 2 passed it. Eleven calls that were sent over 0.55 s completed together, and later calls overtook them.
- **The generator was late in run 1.** The answer took 1.992 s in the kernel, and the generator added 0.41 s after its arrival.
- **In 97001 the rule is wrong.** All of `ap` restarted while its link to `af` was blocked, so its nodes waited the documented 1 s for a silent witness. `af` refused a transfer
  with `rights_unavailable` 60 ms before `ap` elected its first leader, which the guarantees allow. The rule assumes that a region serves 1 s after its last start command; `ap` took 1.5 s.
  The rule is unchanged and the run was not repeated. A replacement should end the outage when the region has its leaders.
- **Freezes and the limit on open calls work.** With 4,096 blocked reads, a freeze and an unfreeze with a timeout of 1 s were confirmed after 0.9 s, with the right pending regions.
  With 8,192 blocked reads and a burst of 7,000 more, the runs' samples were 12,019 and 11,661 open calls, and every 429 arrived within 1.08 s.

A review of `c4a72bf` and `fd24e0b` found no safety bug. From reading the code, the deduction has three limits. Its threshold of 1,024 calls does not count delayed rejections.
On a busy HTTP/2 connection, later data resets the measured wait. Together with the early expiry, a request can time out after 3/8 of its timeout, and the error names the reduced timeout.

The relayed catch-up runs, the gRPC token scopes and the fault suite were not repeated, and nobody else has reviewed `open_calls.py`.
[Still not covered](#still-not-covered) otherwise applies.

## The check at `be6d849`

An eighth model that wrote none of the product repeated the check of [every promise](../docs/guarantees.md#promises), with the cores, generators and concurrency
of the previous one. **It failed: three of six runs of seed 95021 have `deadline` violations. The traces show a late generator, and no late node. No listed
violation is a wrong answer or a lost write.** The runs were fixed beforehand, and every run is listed.

| Run of 95021, unchanged | Violations | Slowest answer in the kernel | Slowest probe | Generator's lag p99 |
| --- | --- | --- | --- | --- |
| 1 | 0 | 2.016 s | 1.66 s | 19 ms |
| 2 | 0 | 2.128 s | 1.82 s | 13 ms |
| 3 | **6,360**; those listed are `deadline` | 2.016 s | 1.89 s | 51 ms |
| 4 | **7,739**; those listed are `deadline` | 2.216 s | 2.21 s | 101 ms |
| 5 | **27 `deadline`** | 2.008 s | 1.83 s | 18 ms |
| 6 | 0 | 2.156 s | 1.91 s | 15 ms |

| Other runs | Seeds | Result |
| --- | --- | --- |
| `majority`, JSON, 5,000/s, old generator | 94012 three times | No violation; the slowest probe took 1.61 s |
| `majority`: JSON, 8,000/s; unary gRPC, 5,000/s; SDK, 10,000/s | 98015; 98011; 98013 | No violation; 1.90 s |
| `mixed`: SDK, 2,000/s; unary gRPC and JSON, 1,000/s | 98004; 98005, 98006 | No violation |
| `full_disk`, with the same interfaces and rates | 98014; 98008, 98010 | No violation |
| `pauses`, `card`, SDK, 2,000/s | 98007 | No violation |
| `record.py`, `mixed`, 70 s | 97001 | **1 `unavailable_needs_partition`**; none with the replaced rule |
| `record.py`: `catch-up`, 75 s; `maintenance`, 80 s | 98002; 98003 | No violation |
| `features.py` | 98009 | No violation |
| `call_limit.py`; `rejections.py` with 20 s and 60 s; `open_calls.py` | | No violation |

The generator's lag p99 exceeded 10 ms in the JSON runs above 5,000/s and in one of 94012, so their latencies are not measurements.

### Findings at `be6d849`

- **The generator was late; not fixed.** The 11,329 traced late answers took at most 2.004 s in the kernel, without retransmissions. They were sent up to 1.7 s late,
  and handled up to 1.7 s after their arrival. Another 30 late attempts went to killed nodes. In runs 3 and 4 the generator fell behind before the first fault:
  36,000 to 43,000 sockets were open, against at most 6,300 in the other runs, while probes took at most 0.15 s. Why it did so in those runs is not isolated.
  At `fd24e0b` it caused one violation in six runs; the commits were not alternated, so an effect of `be6d849` is not excluded.
- **The rule of most violations is unknown.** `bench` lists 100, and has no count per rule. The traces have 6,277 late attempts for the 6,360 of run 3, but only 5,055
  for the 7,739 of run 4. The rest are probably `deadline` too: the checker's interval contains the traced one, and 8,683 attempts of run 4 took at least 2.2 s.
- **`unavailable_needs_partition` was wrong, and is replaced.** Seed 97001 failed at the same fault as before. The logs of both runs show `ap` opening its disks for 0.4 s
  and waiting 1 s for a witness. The refusals preceded its first leader by 60 and 9 ms, after about 4 s of silence, which the guarantees allow.
  If a region restarts while one of its links is blocked, its outage now lasts until it confirms a write, but at most 1 s longer than before. Both records pass that rule.
- **The new rule catches planted refusals.** In the earlier record, both rules caught the same five of six: without a fault, with packet loss and one node down, and three with a
  blocked link, one of them 0.57 s after `ap`'s first leader. The sixth fell within an isolation, where it is allowed. The real refusal is still a violation if the record is edited
  so that another link is blocked, or so that `ap` confirms a write right after its start.

A review of `be6d849` found no bug. From reading the code: idle connections count toward its threshold, health probes wait in its queue, and that wait has no limit,
although at most three quarters of a timeout are deducted. Together with the early expiry, the node can give a request 3/16 of its timeout.

The relayed catch-up runs, the gRPC token scopes and the fault suite were not repeated, and the queue was not loaded over TLS or HTTP/2.
[Still not covered](#still-not-covered) otherwise applies.

### Review of `0bbb994`

A model that did not write the replacement rule agreed that the old one was wrong, and accepted the new one. It is milder by at most 1 s after a region restarts
with a blocked link: false refusals that were planted 0.5 and 0.85 s after the recorded one now pass, and one at 1 s is still caught. The allowance also
applied when the blocked link led to no witness of the region, which was wider than needed. It has since been limited to links to the two
following regions, which hold the witnesses. For `ap` those are `af`, as in 97001, and `us`. The records were not checked again.

## The check at `c196b28`

A ninth model that wrote none of the product repeated the check of [every promise](../docs/guarantees.md#promises), with the cores and the concurrency of the
previous one. **All 31 planned runs passed, including the seeds that failed before. One of two runs that were added afterwards missed the 5 s of convergence.
No run had a wrong answer or lost a write.** No rule was changed, no failure was rerun, and every run is listed.

| Run of 95021, with the [new generator](retry-storms.md#a-cheaper-json-client), untraced | Violations | Slowest probe (limit 2.4 s) | Generator's lag p99 |
| --- | --- | --- | --- |
| 1 | 0 | 1.76 s | 3.0 ms |
| 2 | 0 | 1.82 s | 2.1 ms |
| 3 | 0 | 1.99 s | 3.5 ms |
| 4 | 0 | 1.76 s | 2.3 ms |
| 5 | 0 | 1.78 s | 2.6 ms |
| 6 | 0 | 2.03 s | 1.8 ms |

| Other runs | Seeds | Result |
| --- | --- | --- |
| `majority`, JSON, 5,000/s, old generator | 94012 three times | No violation; the slowest probe took 1.61 s |
| `majority`: JSON, 8,000/s; unary gRPC, 5,000/s; SDK, 10,000/s | 99015; 99011; 99013 | No violation; 1.91 s |
| `mixed`: SDK, 2,000/s; unary gRPC and JSON, 1,000/s | 99004; 99005, 99006 | No violation |
| `full_disk`, with the same interfaces and rates | 99014; 99008, 99010 | No violation |
| `pauses`, `card`, SDK, 2,000/s | 99007 | No violation |
| `record.py`: `mixed`, 70 s; `catch-up`, 75 s; `maintenance`, 80 s | 97001; 99002; 99003 | No violation in 247,509 calls |
| `features.py` | 99009 | No violation |
| `call_limit.py`; `rejections.py` with 20 s and 60 s; `open_calls.py` | | No violation |

`bench-catch-up.sh` isolated `ap`, killed and restarted nodes, and then left `eu` as the only relay. Two clusters ran at a time, on 16 cores each.

| Seed | Shards; accounts; partition | Restarted | Seconds before the heal | Balances agree after |
| --- | --- | --- | --- | --- |
| 99016 | 1; 3 million; 150 s at 20,000/s | All of `eu` | 45 | 1.65 s |
| 99017 | The same | `eu-1`, the preferred leader, and `ap-1` | 8 | 1.45 s |
| 99020, added | The same | All of `eu` | 10 | 4.12 s |
| 99021, added | The same | All of `eu` | 5 | **6.12 s** |
| 99018 | 4; 1 million; 100 s at 10,000/s | All of `eu` and `ap` | 15 | 1.59 s |
| 99019 | 1; 1 million; 100 s at 20,000/s | All of `eu` | 10 | 2.51 s |

### Findings at `c196b28`

- **A relay whose replicas all restart just before the heal misses the 5 s; not fixed.** In 99021, `eu` opened its disks for 2.3 s, waited 1 s for a witness, and had a leader
  1.0 s before the heal. The sums are only in memory, so the leader had to rebuild them. It started its four net changes to `ap` 3.4, 4.4, 5.2 and 5.7 s after the heal,
  and each was staged within 0.34 s. [The docs](catch-up.md#limits) state this limit. In 99017 another replica had the sums, and led until after the transfer.
- **`bench-catch-up.sh` does not fail on a late catch-up.** 99021 exited with 0 and no violation, with a `catch_up_seconds` of 5.5. The table's times are from the nodes' own lag;
  the balances themselves are compared only after the load. Only `record.py` reads them at the limit, after a direct heal.
- **The load of 95021 is slightly milder than in the failed runs.** Their traced generator also lacked the [earlier change](retry-storms.md#changes-to-the-generator) that fails
  an attempt unsent. Now 63,000 to 86,000 attempts per run were unsent, for lack of a connection or a descriptor. The nodes had 50,000 to 54,000 timeouts and 0 to 5,300 overload
  rejections, against 33,000 to 55,000 and 3,600 to 11,700 at `be6d849`. Open sockets peaked at 43,000 to 44,000 in both checks.
- **The host was quiet.** Steal time stayed below one core in the runs of 95021, so they do not show how the generator behaves with the 4 to 5 cores of an earlier failure.

The gRPC token scopes and the fault suite were not repeated. No record shows whether a standby's frames were sent again. [Still not covered](#still-not-covered) otherwise applies.

## The check at `77f523b`

A tenth model that wrote none of the product repeated the check of [every promise](../docs/guarantees.md#promises), with the cores and the concurrency of the
previous one. The only product change is `10f9273`, a [larger sort buffer](catch-up.md#a-relay-that-restarts-just-before-the-heal). **All 31 runs passed, but the seed
that failed before did so once by only 0.05 s.** The runs were fixed beforehand, no rule was changed, and every run is listed.

| `bench-catch-up.sh`, unchanged | All of `eu` restarted before the heal | Balances agree after (limit 5 s) | At `c196b28` |
| --- | --- | --- | --- |
| 99020 | 10 s | 3.43 s | 4.12 s |
| 99021, beside 99020 as before | 5 s | **4.95 s** | 6.12 s |
| 99021 twice more, side by side | 5 s | 4.19 s, 4.28 s | |

| Other runs | Seeds | Result |
| --- | --- | --- |
| `majority`, JSON, 10,000/s | 95021 six times | No violation; the slowest probes took 1.62, 1.58, 1.62, 1.71, 1.61 and 1.67 s (limit 2.4 s) |
| `majority`, JSON, 5,000/s, old generator | 94012 three times | No violation; 1.62 s |
| `majority`: JSON, 8,000/s; unary gRPC, 5,000/s; SDK, 10,000/s | 100015; 100011; 100013 | No violation; 1.84 s |
| `mixed`: SDK, 2,000/s; unary gRPC and JSON, 1,000/s | 100004; 100005, 100006 | No violation |
| `full_disk`, with the same interfaces and rates | 100014; 100008, 100010 | No violation |
| `pauses`, `card`, SDK, 2,000/s | 100007 | No violation |
| `record.py`: `mixed`, 70 s; `catch-up`, 75 s; `maintenance`, 80 s | 97001; 100002; 100003 | No violation in 284,109 calls |
| `features.py` | 100009 | No violation |
| `call_limit.py`; `rejections.py` with 20 s and 60 s; `open_calls.py` | | No violation |

The generator's lag p99 was at most 4.2 ms. A build probably overlapped the end of the first pair of catch-up runs and the start of the second, but no heal.

### Findings at `77f523b`

- **The margin of 99021 is smaller than the spread of its runs.** The leader still rebuilds its sums after the heal, so the time grows with the backlog, as the
  [guarantees](../docs/guarantees.md#availability) state. It started its last net change to `ap` 4.63, 3.87 and 4.03 s after the heal, against 5.75 s before.
- **Only the first run of 99021 compares closely with the failed one.** Their leaders were elected 1.2 and 1.0 s before the heal, and those of the two faster runs
  1.6 to 1.7 s before it. The commits were not alternated, and the old one ran once.
- **`bench-catch-up.sh` still does not fail on a late catch-up.** The table has its `balances_seconds`, which is from the nodes' own lag.

A review of `10f9273` found no bug. The buffer is volatile, keeps its additions when it grows, and is not shared with the sums that are kept ready. From reading the code,
once a tick's budget is spent, every range that a peer waits for grows its buffer to 768 KiB, and keeps it during the transfer. The new test covers `GrowBuffer`, but not its call.

The other relayed catch-up runs, the gRPC token scopes and the fault suite were not repeated. [Still not covered](#still-not-covered) otherwise applies.

## Review of the fault tests changed between `99caaee` and `325b591`

The review was independent of the changes. It compared each test with its earlier version.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestCorruptDisk` | Inverts bytes instead of bits, which the write-ahead log now corrects | The assertions are the same, but the original damage no longer ran under load. `TestCorrectableDisk` now applies it, makes the region depend on that node, and forbids a quarantine. |
| `TestDamagedFormatVersionIsCorruption` (newer than `99caaee`) | Flips two bits instead of one | The assertions are the same. One bit in that field was left to a random test; `TestFlippedBitInFormatVersionIsCorrected` now requires its correction. |
| `TestDifferingReplicaRaisesAnAlarm` | Expects a rebuild | **Weaker, and fixed.** No test required a nonzero `replica_mismatches`, on which an alert depends. The test also corrupted the rebuilt replica, so a second rebuild went unnoticed. It now requires the gauge on all three nodes, and exactly one rebuild, of the outvoted replica. |
| `TestSnapshotIsCopiedFromDamagedReplicas` (newer than `99caaee`) | Allows a minute for equal histories | Accepted, although that limit is looser. The copy never reads the follower's damage, and a minute is the scrub's documented period. The copy itself must now equal the bytes from before the damage, without a wait. |
| `TestConcurrentFreezesResolveToTheLater` | Replaced, since an unfreeze now lifts only the freezes that it has seen | As strict. `TestUnfreezeLiftsOnlyTheFreezesThatItsRegionHasApplied` has both orders in both regions, also after a restart and a snapshot. `TestFreezesOfTheFirstReleaseKeepTheirMeaning` keeps the old rule for old entries. |
| The witness wait in `check.py` | Applies only to a blocked link to a witness's region | Stricter: it allows the wait in a subset of the earlier cases. Its regions match `witness.Assignment.ListWitnesses`. No record was checked again. |

## One run at `325b591`

`record.py` with seed 15001 and 40 s of load recorded 51,971 calls, with kills, pauses, a wiped disk, partitions and restores. `check.py`, with the
narrowed witness rule, found no violation. The other schedules and scripts were not repeated.

## Review of the tests changed between `72d9fb2` and `af98bb8`

The review was independent of the changes, and read each test's history.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestRegionLostDuringBackfillIsRestored` | Repeats the newest deposit instead of the oldest, which backfill now delivers before the loss | As strict. The volume, timing and final assertions are the same. It also requires a replay without effect, exactly one unreplayed payment, and a refusal to open. |
| `TestLateBatchStartsNoCatchUp` | Expects `ErrGap` instead of no error for the dropped batch | As strict. The arriving net change must still not be replaced, and the error only reports the gap to the sender. |
| The server's pace tests (newer than `72d9fb2`) | The interval tests moved to `pace`, and reads may join the next answer | Accepted. Local writes must still wait for no timer, and a read's delay is exact. The interval is checked after a second of batches, and no longer at every batch. |
| The ledger's fixture | Commits version 4, and proposes the refusal of a `local_only` debit | **Weaker, and fixed.** It did both for older versions too, so its tests never depended on the rule that stored logs need. `TestReleasedLocalOnlyCommandsApplyAsBefore` now applies commands that `72d9fb2` encoded, and requires its outcomes and stream hash. |
| The simulator's `restore` fault (newer than `72d9fb2`) | Tight balances, and the code of `escrowdb replay` | Stricter: no unpaid advance, exact held amounts, and a capture of each unclosed hold. A late expiry is allowed only after a restart in isolation. |
| `TestSlowLeaderMovesOnceAndItsShardRecovers` (newer than `72d9fb2`) | Fixes the round interval at 6 ms | As strict: that was the interval when it was written, and its seed and limits are the same. It does not cover the 3 ms rounds of a light load. |
| The checker | Allows pending credits in a read, and has three more refusals | As strict. Only reads with `allow_pending_credits` get the lower bound, and each new refusal has a rule. |

At `af98bb8` all 46 planted bugs of the simulator and all 12 of the scenarios were caught, and the fault suite passed.

`escrowdb demo` passed 24 of 24 runs with two clusters per two cores, and 8 of 24 with six. All 16 failures were timeouts, 11 of them at the start.
Later, three or four demos at a time shared four cores with other work, at load averages of 55 to 220. 105 runs passed and 6 failed, apart from three while the disk was full.
None got a wrong answer: each reached a step's 30 s. One demo needs 18 s of CPU. In the failed runs the start took 18 s or more instead of 2, and the
nodes logged 190 to 450 lost or failed connections, since a peer that is silent for 2 s is dialed again. The one failure of its test on four busy cores left no log, so
this is its likely cause, not a proven one.

## The check at `20c9a7c`

A model that wrote none of the product checked the [promises](../docs/guarantees.md#promises) with the unchanged scripts. Three clusters ran at a time, on 4 cores each
and on tmpfs. **No run had a wrong answer or lost a write. Unary gRPC and JSON missed deadlines with the `payee` workload.** Every run is listed, and none was repeated.

| Seed | Run | Result |
| --- | --- | --- |
| 160001, 160002, 160003 | `record.py`: `mixed`, 40 s; `catch-up`, 70 s; `maintenance`, 50 s | No violation in 219,946 calls |
| 160004 | `features.py` | 15 `scope`: the script expects scope `write` for `writes:replay`, and the nodes require `admin` |
| 160005, 160007 | `mixed` and `pauses`, `payee`, SDK, 2,000/s | No violation |
| 160006, 160009 | `majority`, `peak` with 100,000 accounts, JSON and unary gRPC, 2,000/s | No violation; the JSON generator's lag p99 was 13 ms |
| 160008 | `mixed`, `payee`, unary gRPC, 1,000/s | **211 `deadline`** |
| 160010 | The same with JSON | **154 `deadline`** |
| 160011 | As 160005, on 12 cores, with a launcher that pins each of the 15 nodes to one of them | No violation |

- **The missed deadlines are not fixed, and their cause is not isolated.** The sampled attempts took 2.50 to 2.52 s, which is the generator's own timeout. Most went to `eu`
  at about the time when it had no majority, and some to other regions. The generator's lag was at most 22 ms. By the code, the cause is
  probably in `bench`: `sendAttempt` applies the unary limit of 2 s to the payees' reactions, which use the SDK and its 2.5 s. That was not tested.
- **The tests of `005510f`.** `TestRequestTimesOutAtItsDeadline` requires the exact deadline, also with 8,000 pending requests, as documented. `TestStalledBackendTimesOut` was removed:
  the backend's timeout and the status 504 are now tested only separately. The read-delay test keeps its 100 ms, and drops the case of a wait longer than the timeout.
- **A proposed check of expiries after a restore** (`c4949bd`, not merged) accepts a late one without a majority of right clocks, as the guarantees do, and is stricter for a hold that is overdue at the restore.
  It is milder than the guarantees for a hold that a wrong majority dated ahead: it accepts any delay, where they allow only the clocks' lead. The same change added that limit to the guarantees.

`full_disk`, the relayed catch-up, `majority` above 2,000/s and the fault suite were not repeated.

### Follow-up

- **The missed deadlines of `payee` were the generator's.** With seed 160008 and unary gRPC, `bench` reported 196 violations. With only the reactions held to
  the SDK's 2.5 s, it reported none, while every unary call was still held to 2 s. One run each.
- `TestStalledBackendTimesOut` again goes from a stalled event loop to the status 504. The check of expiries allows only [the date's lead](restore-holds.md#late-expiries-with-wrong-clocks).

A further review, independent of the changes:

| Test | Change | Verdict |
| --- | --- | --- |
| `bit_flips` | Flips no bit in a block of zeros | As strict: a block of history has a checksum, so only a hole is all zeros. |
| `bit_flips` | Takes a block of zeros as repaired | **Weaker, and fixed.** A repair that zeroed a live block passed. The run must now have an archive, and the zeros must reach back to the file's start. |
| `unfreeze_skips_barrier`, `use_copy_without_credit`, `image_before_fold`, `keep_net_overlap` | Substitutions that follow refactorings | As strict: each removes the same condition or step as before. |

## The check of cards, rights regions, freezes and the books

A model that wrote none of these features used them through JSON and the CLI at `f4bb638`, with invalid input, retries and conflicts, and then under faults.
The machine's load average was 14 to 66 on 32 cores. **No run had a wrong balance or outcome.** Every run is listed, and none was repeated.

`record.py` cannot predict a hold's state, since its clients share accounts. So the new writes got their own script, `cards.py`, whose 100 clients
each send one write at a time. Its model accepts `rights_unavailable` for any debit, and it has no concurrent writes on one hold: only the simulator checks those.

| Commit | Seed | Run | Result |
| --- | --- | --- | --- |
| `f4bb638` | 1 | `cards.py`, 30 s | No violation in 4,699 writes and 59 final audits |
| With `excess_after_void` | 1 | `cards.py`, 6 s | 13 violations, as expected |
| `895d114` | 170002 | `cards.py`, 60 s | No violation in 9,872 writes and 128 final audits |
| `895d114` | 170003 | `record.py`, `mixed`, 40 s | No violation in 44,364 calls |
| `895d114` | 170004 | `features.py` | No violation in 7,170 calls |

With af isolated, a payroll with `rights_regions` `["us"]` paid 2,000 of 2,000. A freeze in af outlasted a concurrent unfreeze in us, and a hint
outlasted a crash of all nodes. With 40 debits in ap after 14 at home, ap's share rose twice, from 9% to 77%, and fell once, to 61%.

Two limits were undocumented, and are unchanged. A hold's `captured` and `excess` stop at 2^63-1, while balances stay exact. A void of an
expired hold is refused, so a later capture with `allow_excess` is confirmed.

### Review of the tests changed between `fe186d3` and `35b7cf2`

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's `restore` fault | Skipped in the seeds that re-create replicas | **Weaker, and fixed.** With the restore, 140 such seeds passed, 22 of which restored a region. So did 40 with only `node_loss` and `restore`, with 28 restores. |
| `TestBackfillRunsAtThePaceOfItsBudgetAndInIdleTime` | Required 2.6 MB/s instead of 4 with a slow disk, on a saturated node | **Weaker, and fixed.** An idle node with a slow disk must again reach 4 MB/s. The saturated rate follows the documented budget. |
| `TestRestartedPreferredLeaderLeadsOnceItHasItsSums` | Twice the backlog, smaller batches, and stored or damaged sums | As strict: with damaged sums there is still no handover for 6 s, and then exactly one. It also runs the checker now. |
| Expiries after a restore (`60250f5`) | Allows a late expiry without a majority of right clocks, or by the date's lead | Milder, but equal to the guarantee, and stricter for a hold that is overdue at the restore |
| `rights_unavailable` (`328ceac`), `check.py` (`48761ae`) | A refusal comes 1.5 s later, and the second of tolerance after a heal is gone | Stricter about refusals. A blocked debit now waits 1.5 s, as documented. |
| The deadline of the payees' reactions (`ff73f23`) | 2.5 s instead of 2 s in unary runs | As strict: they use the SDK, and have its limit. Unary calls keep 2 s. |
| `features.py` | Requires `admin` for `writes:replay`, and `read` for `configuration/changes` | As strict: both are the documented scopes. |
| The console's tests | A disabled button instead of a hidden one, a note instead of a warning, and the text of a retry | As strict: each still asserts one exact state. |
| The checker's follow-ups | Ranges for a hold's total and deadline | As strict without adjustments and options |
| Planted bugs | Substitutions that follow the division of `ledger` | As strict. The four about net changes that were run again were caught. |

## The check on separate machines at `38eac3f`

A model that wrote none of the product checked the [promises](../docs/guarantees.md#promises). **At `38eac3f`, no run lost a write or had a wrong balance. On separate machines,
six requests timed out against the rules, and four refusals had the wrong reason.** Two wrong answers that earlier runs found are fixed.

### Promises that had no independent check

`record.py` needs a dev cluster. `remote_record.py` takes an endpoints file, and `remote_check.py` checks its record for the [earlier promises](#promises-and-evidence) and these:

| Promise | Rules |
| --- | --- |
| Durability in a power loss, and after a restore that loses writes and their replay | `durability`, `*_exactly_once`, `exact_rights`, `closed_until_opened` |
| Real-time order for all clients of a region; tokens across a restore | `read_bounds`, `monotonic_read`, `token_read`, `no_false_refusal` |
| A wrong clock expires no hold early, and moves no date ahead | `expiry_not_early`, `date_not_ahead`, and their opposites |
| The feed suffices to rebuild every account | `feed_rebuilds_account` |
| Payments and retries continue while a store is down | `local_write_available`, `retries_without_store` |
| A region catches up after ten minutes without stalling | `convergence` and `local_write_available`, in `long_partition.py` |
| An upgrade changes no answer | `state_unchanged`, in `upgrade.py` |

`remote_mutations.py` plants wrong answers in a record. All 51 rules that a record of `disasters.py` exercised reported theirs, as did all 49 of an idle upgrade. On the
record from separate machines, 50 of 51 did; the other, `retries_without_store`, already fails there.

### On separate machines

Fifteen one-core machines formed three regions of 6, 3 and 6 nodes, with TLS, round trips of 80 to 180 ms, 0.1% loss and `--local-history 4MiB`. One more ran SeaweedFS, and one
the clients. `bench` added 1,000 payments/s during steps 1 to 3. The scenario ran once.

1. Six nodes lost power, one per region at a time, and then all of `eu`.
2. The store's packets were dropped for 18 s for `eu`, and for 14 s more for all regions, while another node lost power.
3. `ap` was cut off for 33 s. Its clocks were set three hours ahead, it lost power, and it rejoined with the wrong clocks.
4. `us` was cut off for 8 s and lost power, and its files were deleted. It was restored on the same machines with `restore-node`, replayed and opened.

The record has 141,670 calls and 63,835 confirmed writes. The regions converged in 1.8 s, no answer missed its deadline, and the replay brought back 447 lost writes.
`bench` confirmed 153,688 payments without a violation. Its `catch_up_seconds` was 13, probably because the nodes measure their lag by the wrong clocks.

- **A silent store is abandoned only after 10 s; not fixed.** Until its first request timed out, `eu` did not ask another region. Three of 293 retries got 504, as did two attempts
  of a new withdrawal whose time-ordered ID was 46 s old. On one machine the store's connections were closed instead, and every such retry was answered.
- **A hold that expires during its replay is then refused with `hold_closed` instead of `hold_expired`; [fixed](#after-the-last-two-fixes).** Two lost holds had a timeout of 4 s and nine captures with
  `keep_open` each. They expired after three and five, and the others came from the available balance, as documented. The amounts are right.
- **The replay dominates the downtime.** The restore took 9 s, and the audit, replay and opening 56 s. The captures of one hold were up to 1.7 s apart.

### On one machine

`c0b11f8` has the same code as `38eac3f`. Load averages reached 200 during the earlier runs.

| Commit | Run | Confirmed | Result |
| --- | --- | --- | --- |
| `c0b11f8` | `upgrade.py` from `99caaee`, idle | 19,787 | No violation; 167,582 accounts, entries, changes, payments and holds read the same |
| `c0b11f8` | The same under load | 44,114 | No violation |
| `c0b11f8` | From `72d9fb2` under load, node by node: forward, back, and forward again | 62,463 | No violation |
| `c0b11f8` | `disasters.py` | 56,115 | 54 violations, all from a restore's advances; none with the corrected rules |
| `c0b11f8` | `record.py`: `mixed`, `catch-up`, `maintenance`; seeds 210013 to 210015 | 42,776 | No violation |
| `c0b11f8` | `cards.py`, 210011; `features.py`, 210012 | | No violation in 7,065 writes; 7,202 calls |
| `431f65c` | `long_partition.py`, 600 s | 240,984 | No violation; converged in 0.4 s. A first run ended at the recorder's own retry timeout. |
| `b49466a` | `disasters.py` | 37,102 | **Two wrong refusals.** Also three pages of entries that took 2.41 to 2.44 s in the kernel, at a load average above 100. |
| `fa6f915` | `disasters.py` beside `bench` | 84,149 | **One stale read** |
| Between those two | Two of `disasters.py` with a build that offsets the clock, five upgrades, `cards.py` and `record.py` | | Two failed timing rules while the machine ran out of memory. The others passed, except for the errors below. |

- **A closed region denied lost writes; fixed in `d94d470`.** Between the restore and the replay, other regions refused withdrawals from a confirmed account with `account_not_found`.
- **A read that waited across a restore lacked its token's write; fixed in `c0b11f8`.** With a timeout of 20 s, 18 of 18 reads of six kinds succeeded without it. Now all get 503.

`upgrade.py` restarts the processes itself, with `cluster wait` between them, so it does not test `cluster restart`.

### After the last two fixes

`7c4b0f1` adds that fix of the hold's state, and `a6fe037`, which lets two of three peers vouch for a disk during a move. A review of both found no bug. It was checked
on one machine only, and no run moved a replica.

| Run | Confirmed | Result |
| --- | --- | --- |
| `disasters.py`, with 900 lost writes replayed | 72,403 | No violation |
| `upgrade.py`: from `99caaee`, idle; from `72d9fb2`, under load | 23,184; 67,755 | No violation |
| A capture after a hold has expired between two replays | | `hold_expired`; `38eac3f` answers `hold_closed` |

### Errors in the new rules

| Rule | Error | Correction |
| --- | --- | --- |
| `*_exactly_once` | A write that survives a restore in part has several entries, and advances have their own. | The entries of a write that may have been lost count as their sum. Advances must cancel out. |
| `atomic_snapshot` | An advance raises the sum in the other regions too. | Until 5 s after the opening, the surplus may equal a sum of outstanding advances. |
| `retries_without_store` | It failed with every region's store down. | It applies while one is down. |
| `no_safety_alarm` | It matched the alarm that a clock differs. | It excludes that alarm. |
| `date_not_behind` | The first upgraded region has no agreed time, and was 2.5 s behind. | That is a partition, as documented. |
| `unavailable_needs_partition` | `72d9fb2` refused a debit just after a heal, a known defect. | The old releases get 1 s. |
| `convergence` | It was measured in an idle upgrade, without a reader. | It is measured only under load. |

Nobody else has reviewed these corrections.

### Review of the tests changed since `b49466a`

Only the changes that their authors submitted were reviewed.

| Change | Verdict |
| --- | --- |
| `f175f41`: the checker accepts a void of an expired hold | As strict: the old refusals are now violations. |
| The checker's concurrency | As strict. With `--reuse-accounts`, it skips a history above `MaxHistoryLength` silently. |
| `8eeb3ba`, `d17cc27`: expected times in four scenarios | As strict, with the same inputs |
| `5fc34eb`: parallel fault tests, and the restore fault's coverage without the preceding load | The same limits and counters |
| `3aa6025`: the simulator resends a change of settings | Accepted: only if no surviving node has it, which nothing promises to survive. |
| `4daffb5`: a restore test waits for uploads | The same assertions. It no longer covers restore points under a backlog of uploads. |
| Long simulator tests are skipped below four cores | Accepted: CI's timeout disables the skip. |

### Not covered

On separate machines: a clock that is behind, a partition within a region, a restore onto new hosts or during backfill, and upgrades. `remote_record.py` sends no adjustment, excess
capture or change of rights regions, so only the product's tests replay those.

## The check of cluster version 6

A model that wrote none of the product took the rules from the documents, and ran them from `a190e8d1` on. It then fixed what it found, and [another model reviewed](#second-review) those three fixes.
**No run lost a write or had a wrong balance. Three answers were wrong.** Gateways, session reads, splits and region changes have [their own check](independent-check-topology.md).

### Promises and rules

`operations.py` runs about 40 JSON clients in each of three regions of a dev cluster, with round trips of 80 to 180 ms and an archive. It sends a few hundred writes per second.

| Promise | How the clients expose it | Rules |
| --- | --- | --- |
| Every snapshot has all legs of a transaction or none, also after a restore | Up to 8 payers move equal amounts in USD and EUR, between twin accounts | `atomic_transaction`, `whole_transaction_in_feed` |
| `up_to` and `remainder_of` divide amounts as documented, and leave no money | A model predicts up to 32 random legs on one client's accounts. All regions fill and sweep one wallet. | `leg_amounts`, `predicted_amounts`, `shortfall_empties_payer`, `unreachable_needs_partition` |
| A retry has the same amounts; other legs are a conflict | Copies in two regions, reversed legs, late retries | `single_outcome`, `lookup`, `conflict` |
| A refused transaction refuses nothing else; a frozen payer pays nothing | A withdrawal races a doomed transaction, and a freeze races a second payer | `reservation_refuses_nothing`, `no_false_refusal`, `frozen_balance_constant` |
| An answer with `two_regions` survives its region without a replay, with its funding | The restored region is read before the replay. In `no-replay`, every write has the option, and all rules apply without a replay. | `survives_without_replay`, `outcome_survives`, `replica_shows_write`, `replicated_regions`, `isolated_region_never_replicates` |
| A closed account pays nothing, and its money follows the latest closure | Concurrent closures, chains, cycles, frozen accounts and holds, with withdrawals in all regions | `account_closed`, `successor_closed`, `latest_closure_holds`, `closed_account_is_empty`, `frozen_account_keeps_money`, `forwarding_follows_closure`, `atomic_forwarding` |
| A repeat that a region has seen takes no effect; every feed names the copies that crossed | Two or three copies up to 1 s apart, follow-ups in two regions, and reversals that race their holds | `seen_write_is_not_repeated`, `follow_up_decided_once`, `duplicates_in_feed`, `duplicate_follows_writes`, `duplicate_lookup` |
| A final list or export has exactly the balances of its time; none is final across a partition | They are read during the faults, and compared with the last feed | `final_listing`, `final_balance`, `final_export`, `equal_exports`, `export_waits_for_finality`, `listing_has_own_writes`, `not_final_across_partition` |
| A partition of the feed has its accounts' changes in order, and none follows `final_time` | Four consumers per region, with a separate XXH64 | `feed_partition`, `partition_keeps_order`, `final_time_holds`, `final_time_advances`, `feed_from_start_time` |
| A consumer that rewinds has the whole feed | One consumer per region moves between regions, and all span the restore | `consumer_has_whole_feed`, `rewind_time`, `invalid_cursor_rejected` |
| `open` needs a replay, which brings back every answered write once | `open` before the replay, and a second replay | `open_needs_replay`, `replay_is_complete`, `replay_applies_once`, `closed_until_opened`, `durability` |

The earlier rules for deadlines, availability, convergence, overdrafts, statements and the feed apply to these records too. A record fails if it lacks a required feature, such as a cycle or a lost closure.

### Findings

| Finding | Frequency | Result |
| --- | --- | --- |
| [A sweep with `local_only` left money and did not say so](bugs/local-shortfall-is-unmarked.md) | 1 of 276 predictions in the first run | Fixed |
| [A covered transaction got `insufficient_funds` at a heal](bugs/remainder-refused-after-heal.md) | 1 of 1,036 predictions, with two heals | Fixed |
| [No feed listed the duplicate of a summarized transaction](bugs/summarized-transaction-hides-duplicate.md) | 30 of 30 | Fixed |
| A repeated attempt of a reversal that races its hold can take effect under two prefixes. The feed lists both duplicates, and no money moves twice. | 3 to 7 per run of `faults` | Now documented |
| A replayed closure is listed by a `start_time` after its `time`. A consumer needs it, since it has not seen it. | 7 in one run | Now documented |
| A replay skips archived writes at under 100 per second, with one read of the store each, and replayed 3,995 writes of three regions in 77 s. | | Not compared with `74d0812`. No document promises a rate. |

### Runs

All ran on five cores of a machine with load averages of 130 to 300, so the durations say little.

| Run, seed | Confirmed | Result |
| --- | --- | --- |
| `mixed`, 300001; `cards` and `features`, 300002 | 7,736; 4,085 writes; 7,408 calls | No violation |
| `replay`, 1, beside another cluster | 21,565 | **The first finding**, and the reversal. Three `deadline`, of which the kernel measured at most 2.02 s. Four `closed_until_opened`, an error of the rule. |
| `faults`, 1 | 35,639 | **The second finding**. One `always_confirmed`, an error of the workload. |
| `no-replay`, 1 | 5,463 | No violation; 172 answers from 2 s before the loss on |
| `replay`, 2 | 17,303 | One `feed_from_start_time`: the replayed closures |
| `total-loss`, 1 | 7,285 | No violation; 3,286 lost writes applied |
| `backfill`, 1 | 17,831 | **The third finding**. The other violations came from rules that did not yet know summaries. |
| `disasters`, three times | | Not completed. Twice its proxy fell behind beside other clusters: the first time it ran out of file descriptors, and the second run was ended. The third replay had sent 13,999 of 15,683 writes at the harness's timeout. |
| `upgrade` from `74d0812` | | Not completed: the recorder got SIGTERM before it had installed its handler. |
| `disasters`, a fourth time | 83,294 | 50 `date_not_behind` and one `equal_audits`, both errors of the rules. The replay applied 722 writes, and the regions converged in 4.1 s. |
| After the fixes, at `5120a4c9`, seed 300005: `backfill`, `faults`, `replay`, `no-replay` | 16,564; 32,192; 17,112; 2,883 | No violation, in 109, 195, 108 and 64 s |
| The same commit and seed: `catch-up`, `maintenance` | 11,029; 11,429 | No violation, in 283 and 309 s |
| The same commit: `upgrade` from `74d0812`, node by node under load | 59,921 | No violation, in 406 s |

`disasters` took 719 s, and was not repeated with the corrected rules. `mixed`, `cards`, `features` and `total-loss` ran only before the last fix.

The features occurred this often in the runs at `5120a4c9`:

| | `faults` | `replay` | `no-replay` | `backfill` |
| --- | --- | --- | --- | --- |
| Confirmed transactions; with 8 payers | 9,414; 869 | 5,635; 281 | 719; 59 | 4,505; 247 |
| Shortfalls; with `rights_unreachable`; remainders moved | 762; 252; 283 | 333; 110; 126 | 70; 16; 25 | 334; 180; 148 |
| Confirmed answers with `two_regions`; `not_replicated` | 2,486; 39 | 2,101; 12 | 3,899; 20 | 1,512; 28 |
| Writes with `two_regions` from 2 s before the loss or its partition on | | 29 | 91 | 47 |
| Closed accounts; concurrent closures; cycles | 549; 74; 57 | 182; 22; 20 | 84; 11; 10 | 152; 20; 15 |
| Duplicates of a copy; of a reversal | 1,272; 302 | 333; 78 | 209; 68 | 523; 74 |
| Final lists; final exports | 203; 14 | 172; 3 | 66; 3 | 39; 3 |
| Rewinds for another region; for a restore | 84; 0 | 99; 13 | 19; 13 | 60; 15 |
| Lost or summarized transactions; closures | | 126; 6 | | 169; 4 |

`operations_mutations.py` plants wrong answers in a record. On that of `replay`, 71 of 72 rules reported theirs. `replica_shows_write` missed its own, since it allowed earlier credits to be absent,
and reports it now. Four rules that only `faults` or `backfill` exercises reported theirs on those records. A whole pass takes about eight minutes.

### Changed rules and limits

The first four make an earlier check accept more, and have had a [second review](#second-review).

| Change | Reason |
| --- | --- |
| `closed_until_opened` lets another region answer the retry of a write that had its answer before. | After the replay it has the write, and must answer. |
| `date_not_behind` lets a region that restarted in a partition lag until its first transfer that needed another region, for at most 5 s after the heal, instead of 1 s. | The promise is "until it reaches a majority". The first connection returned after 1.4 s, and the dates were right after 1.6 s. The new bound was 3.8 s there, and the record passes with it. |
| `equal_audits` reads the audit after the feed has ended. | The history's digest may differ during a backfill, which ended 36 s after the heal. The balances' digests were equal. |
| The replay of `disasters.py` may take 600 s instead of 180 s. | That timeout stands for no promise. |
| The accounts that must pay in any partition have one rights region. | A busy account's rights may move, so the refusal was allowed. That they had moved is inferred, not observed. |

### Not covered

- `open --accept-unreplayed`, fenced regions, two lost regions, and a second restore.
- The new operations over gRPC, `Execute` and the client libraries, on five regions, on several machines, and at thousands of writes per second.
- Which copy is the duplicate if one was summarized, where only their number is checked. Reads of a lost region from 2 s before its isolation until its opening, apart from atomicity.
- The partition of ten minutes was not repeated.

### Second review

A model that wrote none of the product or of the checks reviewed these changes. Nobody else has reviewed what it changed.

| Change | Verdict |
| --- | --- |
| `a1012ec4`: every shortfall with `local_only` is marked | Right. A cluster of one region sets the flag too, as documented. |
| `33fae5f3`: a remainder after a heal | [Too wide](bugs/remainder-refused-after-heal.md): it also changed the reason of an independent payer. Fixed. |
| `b0f5a3c8`: duplicates of a summarized transaction | Right in 16 simulated cases: lost or summarized, with or without a copy, with parts of 0, and replayed twice |
| `9592e4d3`, `9f78dd9c`: the collector's limit and the payee table's budget | [A live heap near the limit tripled the CPU time](payee-slices.md#a-live-heap-above-the-limit). Fixed. Nodes that share a machine each assume all of it, as before, which is now documented. |
| `closed_until_opened` | Too wide: it excused another region's answer from the loss on. It now does so only from the start of the replay. |
| `date_not_behind` | Accepted. The promise lasts until a majority is reached, and the only documented bound on a reconnection is the 5 s of convergence. |
| `equal_audits` | Too weak: nothing compared the audits during the backfill any more, although only the history may differ. The new `equal_balance_audits` compares the totals, the account count and the balances' digest at the earlier point. |
| The replay's timeout of 600 s | Accepted, and no regression. In concurrent runs of `disasters` on a loaded machine, this release replayed a record of 71,397 lines in 346 s. `74d0812` was ended after about 7 minutes, at 17,791 replays of 71,258 lines; this release needed about 18,400. |

One run of `backfill` then had one `past_time_is_readable`, an error of the rule. A list at a time inside a summarized period got the documented `FAILED_PRECONDITION` on its third page, the first of that shard,
and the rule excused only a first page. It now applies the first page's time to every page. That record then has no violation.

**`disasters` failed** with the reviewed changes, after 1,010 s and 95,293 confirmed writes. No write was lost. After the heal of a region that had restarted in its partition, the regions converged in 5.1 to 5.4 s instead of 5,
which gave three `convergence` and two `read_bounds`. The first connection returned after 1.4 s, and the others in bursts until 5.4 s. The net changes were applied within 0.1 s of the last connection that they needed.

The probable cause is the check's proxy, one Python thread that accepts every attempt of a partition and shares five cores of a loaded machine with 16 nodes. That is not proven, since its lag in that run was not recorded.
Shorter runs of the same partition and restart gave this, once each. The check is unchanged.

| Cluster | Longest lag of the proxy's event loop, s | Until 90% of the connections had returned; until all, s |
| --- | --- | --- |
| Idle; the same with `74d0812` | 0.01; 0.03 | 0.22, 0.32; 0.23, 0.29 |
| Under load; the same with `74d0812` | 0.13; 0.17 | 0.45, 0.69; 0.30, 0.34 |
| Under load, with a proxy that closes a cut-off connection at once | 0.06 | 0.59, 2.95 |
| Under load with an archive; the same with that proxy | 0.39; 0.48 | 1.20, 4.97; 1.20, 2.77 |

### The release candidate, `00864e9c`

Each job ran once, with seed 1, on four or five cores. Six such jobs filled a machine of 32 cores, at load averages of 180 to 250. **No write was lost, and the final balances were right. Four jobs failed on limits of time.**

| Job | Result |
| --- | --- |
| `operations-replay`, `operations-no-replay`, `operations-total-loss` | Passed, in 114, 51 and 140 s |
| `catch-up`, `cards`, `features`, `maintenance`, `upgrade` from `74d0812` | Passed, in 294, 70, 120, 315 and 418 s |
| `operations-faults` | **Failed:** one `deadline`, a 504 after 2.46 s where 2.4 are allowed. The request was sent while all nodes were starting, and the kernel measured 1.99 s. |
| `operations-backfill` | **Failed:** one `deadline`, a confirmation after 2.402 s, of which the kernel measured 1.99 s. |
| `mixed` | **Failed:** five `node_deadline`, each a 504 after 2.15 to 2.20 s where 2.15 are allowed, from a node that was starting. |
| `disasters` | **Failed** at the same heal as above: the regions converged in 6.2 to 8.7 s. All 292 `read_bounds` were 5.1 to 8.2 s after that heal, and the five `unavailable_needs_partition` 0.4 to 1.5 s after it. One `retries_without_store`: 4 of 174 retries got 504. |

So `disasters` has never passed as a whole on this release. Its first half, which has that heal, then ran on eight cores of its own, without the other jobs. Three variants ran at the same time, once each, with the rules for answers, reads, funds, availability and convergence.

| Variant | Convergence, s | Longest lag of the proxy's event loop, s | Violations |
| --- | --- | --- | --- |
| `00864e9c` | 0.7 to 1.2 | 0.52 | None |
| The same, with a proxy that closes a cut-off connection at once | 1.6 to 1.9 | 0.45 | None |
| `74d0812` | 1.1 to 1.5 | 0.58 | None |

The late convergence therefore depends on the available CPU. These runs do not tell whether the proxy or the nodes lacked it. On the failed record, `equal_balance_audits` and `closed_until_opened` reported their mutations.
