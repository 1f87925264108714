# The lean leader on 60 one-core machines

## What was built

Commit `bc61363` has [proxies](proxies.md), a [client pace](client-pace.md), [fewer Raft messages](driver-wake-ups.md), a
[budget for background work](background-work.md) and [cheaper requests](api-cost.md). A transfer still waited for its payee lookup and its credit there.
`306b8c6` reverted it, and `97cd27b` restored it as the base of [the one-commit confirmation](one-commit.md), with which it pays.

## Measurement

60 one-core machines with a tunnelled network, TLS, one 8-core generator, 1,000,000 accounts, `peak` at 60,000/s for 25 s. The rows are in the order
in which they ran, on one set of machines. `99caaee` and `325b591` had `--batch-interval 3ms`, the others the defaults. No run had a violation.
Leader figures are medians over the leaders' machines. During the last four runs, 80 more machines on the same network ran the simulator.

| Build | `on_time_share` | Local p50 / p99, ms | Leader: packets/s, stolen CPU |
| --- | --- | --- | --- |
| `3633668`: pace, budget, cheaper requests | 0.329 | 42 / 167 | 3,400, 15% |
| `99caaee` | 0.394 | 36 / 130 | |
| `325b591`: the correctness fixes and the package split | 0.328 | 41 / 147 | 3,500, 16% |
| `3633668` | 0.325 | 43 / 173 | 3,600, 17% |
| `99caaee` | 0.381 | 37 / 159 | |
| `3633668` | 0.330 | 42 / 153 | 3,500, 16% |
| `99caaee` | 0.300 | 44 / 158 | |
| `f89320a`: also proxies and fewer Raft messages | 0.313 | 43 / 213 | 2,400, 9% |
| `f89320a` with `ESCROWDB_RAW_IO=1` | 0.481 | 31 / 166 | 2,300, 4% |
| `f89320a` | 0.364 | 38 / 240 | 2,300, 6% |
| `99caaee` | 0.252 | 50 / 197 | |

On another set, `99caaee` gave 0.302, and `325b591` gave 0.244 and 0.247 while it was profiled. A skeleton with real sockets and syncs and no
ledger gave 0.999 there for one commit, 0.997 to 0.998 for intents and 0.977 to 0.980 for carried credits, in three runs. So carried credits alone
cannot reach 0.98 on that set.

- No default setting is outside the range of `99caaee`, and proxies make the p99 worse. They put more hops in the credit's path, which a confirmation still waits for.
- Proxies and fewer Raft messages take a third of a leader's packets away, and about half of its stolen time. 2,300 packets/s is still above the budget of 1,600.
- Raw system calls gave the best run, but there was only one.
- `325b591` was below the neighbouring run of `99caaee` on both sets, so it may be slower. The cause was not isolated. One suspect is that each status
  request now reads `/proc` on the event loop, and `bench` sends four a second.

## Why it was reverted

`997c5a4` passes seeds 1 to 10,000. `f89320a` fails five of them:

| Seed | Failure | Cause |
| --- | --- | --- |
| 5398, 5929, 9863 | Histories agreed after 5.17, 6.13 and 5.34 s, with a limit of 5 s. Balances last differed at 2.0 to 2.4 s. | Commits over 20 ms throttle backfill to a twelfth. That code is on main too. With `6169a63`, also reverted, 5929 takes 3.2 s and 5398 takes 4.95 s, but 9863 still fails. |
| 3589 | Histories agreed after 5.004 s. Balances last differed at 3.7 s. | `us` applied its net changes late; see below. |
| 3726 | A hold was dated 68 s before it was sent. | After a pause, delayed messages replaced the agreed time. Fixed in `4e38cc5`. |

Two tests changed in the experiment, and a model that did not write the changes read them. `TestIncompleteHistoryNeverLooksComplete` is as strict.
`TestBlockDamagedOnAllReplicasDiscardsNothing` is milder: for 1 s it retries the documented error for a history that is being backfilled.

## The failing seeds

**Seed 3589.** A new leader in `us` subscribed to `sa`, chose the relay `ap` for 15 ms because `sa` had not confirmed the link yet, and returned to `sa`.
The net change from `sa` arrived in those 15 ms, and was dropped silently. No status to `sa` fell into them, so `sa` waited for its 1 s timeout. It then resent the
net change but not its tail, which cost another 0.5 s. A dropped batch is now reported as a gap, and a gap in a net change rewinds its tail too.

The other three needed [the granted window](backfill-pacing.md#a-window-that-the-receiver-grants). Either change alters a seed's trace before its heal, so
both were patched into `f89320a` behind switches that turn on at the heal. With both off, the failures recur exactly. Seconds until the histories agree:

| Seed | Neither | The gap | The window |
| --- | --- | --- | --- |
| 5398 | 5.17 | 5.17 | 2.49 |
| 5929 | 6.13 | 6.13 | 3.06 |
| 9863 | 5.34 | 5.34 | 2.74 |
| 3589 | 5.004 | 3.42 | 4.48 |

With both, seed 3589 takes 3.25 s, and the others as long as with the window.

**`TestBlockDamagedOnAllReplicasDiscardsNothing` is strict again.** Its net change stood for markers alone, yet deferred reads of the history. With the wait before its
reads varied from 0 to 1.15 s, 2 of 24 runs failed on `f89320a` with the two changes. A backlog without postings that fits one window now travels plain, and none fails.
