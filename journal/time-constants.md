# Time constants

## Problem

Many timers had been added to patch one another. The aim was about 70 named durations, through five single mechanisms. **It is missed:** the
count fell from 216 at `b49466a` to 186 at `d17cc27`.

The count is that of the constants of type `time.Duration`, by `go/types`, in `internal/core`, `internal/node`, `internal/storage`,
`internal/base/timing` and `client`, without tests. It includes derived values and CPU cost estimates. It omits the fields of `Tuning`, values of type
`Timestamp` and literals; none was added. An earlier count of 137 did not record its method, so the two are not comparable.

| Purpose | Before | After | Why the rest stays |
| --- | --- | --- | --- |
| Shared, in `timing` | 0 | 9 | |
| Start-up, copies, repair, archive, alarms, resends of rounds | 31 | 11 | Mostly settings and periods of scans |
| SDK | 27 | 21 | Six are public. Others come from [failover](failover.md) and [overload](overload.md) runs. |
| Rounds, proxies, client pace, payee table | 25 | 22 | Tuned on one-core machines, and not varied here |
| Borrowing and placement of rights | 24 | 21 | 13 are parameters of the placement policies |
| Elections and handovers | 18 | 17 | See below |
| Driver | 17 | 15 | Shutdown phases, reloads, audits |
| Clocks | 12 | 12 | They bound errors, or decide what is stored |
| API server | 12 | 10 | Documented limits, socket timeouts |
| Admission and deadlines | 11 | 11 | See below |
| Transport | 11 | 9 | Dialing during a partition |
| Net changes and backfill | 9 | 9 | Not varied here |
| Budgets | 8 | 8 | Not varied here |
| Unreachable peers | 6 | 6 | See below |
| Cuts | 5 | 5 | Not varied here |

## What went

Seven constants and two literals went with their logic:

| Deleted | Covered by | Effect |
| --- | --- | --- |
| The timers of cut waiters (1 s), round waiters (1 s), blocked hold expiries (50 ms) and forwarded calls | One sweep of the leader, every 20 ms | An expired read releases its watch within 20 ms. It slowed the payments to that account for up to 1 s. |
| Three goroutines that listed the data directory, every 1, 2 and 10 s | One sample every 2 s | 0.5 listings per second instead of 1.6. The quarantine alarm can take 2 s. |
| The SDK's timeout of 1 s for the table of leaders | Its detector of silent nodes, and the node's default timeout | A paused node holds the refresh for 200 ms. One that answers probes but has a blocked event loop holds it for 2 s. |
| The SDK's two reconnect intervals | Its back-off | 20 to 250 ms, with jitter |
| 90 ms between the messages of the barrier between regions | `barrierInterval`, and the outbox's spacing | See the next section |

The other 32 were private copies of a few policies: when to resend within a region (250 ms), between regions (450 ms) and for a large reply (1 s); when to raise
and to end an alarm; and values on which the SDK and the server must agree. Four values changed: borrow requests and archive chunks from 400 to 450 ms, the
configuration from 500 to 450 ms, and upload requests from 200 to 250 ms.

`escrowsim --workload peak --faults= --route-to-leaders --single-core --charge-cpu --clients 1 --regions 5 --nodes 12 --shards 4 --rate 60000
--accounts 100000 --duration 4s --warm-up 2s`, seeds 1 to 3:

| | `b49466a` | `d17cc27` |
| --- | --- | --- |
| `on_time_share` | 0.9817, 0.9825, 0.9833 | 0.9818, 0.9824, 0.9833 |
| Local p99, ms | 18.0, 18.2, 17.5 | 18.0, 18.7, 17.6 |
| Messages per second of the busiest follower | 1,298; 1,271; 1,318 | 1,298; 1,277; 1,305 |

Without `--clients`, every operation is a unary call, and `b49466a` collapses at this rate.

## Removals that were tried

Each is one simulator run against the unchanged code. Workloads ran for 8 s without faults.

| Removed | Guess | Result | Decision |
| --- | --- | --- | --- |
| The barrier's 90 ms | `barrierInterval` covers it | The same metrics for `retail`, `hot` and `merchant`. Messages only for rights rose by 2% in `circular` and 5% in `peak`, where they are 0.3% of all. | Deleted |
| `barrierInterval` | The 90 ms cover it | 15% more of those messages in `retail` | Kept |
| `requestMessageInterval` | The outbox covers it | 31% more | Kept |
| `slowSyncTimeout` and its ineligibility | A successor must have caught up anyway | 40 seeds with `slow_disk,slow_syncs` pass, with 768 handovers instead of 703, and 8% more timeouts | Kept |

## The five mechanisms

| Mechanism | Is it the only one? |
| --- | --- |
| A controller that tells clients when to retry | On the server it alone reacts to delay; the other limits bound memory, and unary rejections are paced. The SDK keeps its window: [without it](retry-storms.md), an overload confirmed 44,550/s instead of 59,290. |
| One absolute deadline | Yes, but it is enforced twice: by the router, up to one sweep early, and by the driver while the event loop is blocked. A freeze answers 100 ms before it, with the regions that have applied it so far. |
| The scheduler, and a window that the receiver grants | No. Net changes and cuts keep timers of their own. The payee table's first fill, a backlog of archive segments, a late audit and an outrun index build exceed the budget. Background work and backfill detect an idle node in different ways. |
| A failure detector | Yes. `link.failureDetector` alone decides that a peer is unreachable, with four limits. |
| Bounded turns, and a candidate that reports when it is ready | The report exists. Stall learning stays, since [bounded turns cannot bound the wait for a shared core](failover.md). So does `expectedStall`: at a heal, real leaders [stalled for 400 ms](catch-up.md#elections-at-the-heal) for a reason that was never found. The simulator has no such stall, so passing seeds would prove nothing. |

The wrong guess was that most constants patch one another. Most are independent parameters, or copies. Halving them means removing features, such as proxies or the
placement policies, or retuning on real machines.
