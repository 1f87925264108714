# Refusals right after a heal

## Problem

A peer was unreachable from 1.5 s of silence until its next status, and a debit that needed it was refused at once. The transport takes up to
0.85 s to reconnect, so a debit that was sent after the heal could get a final `rights_unavailable` although every link worked. The guarantees
listed that as a limit, and the simulator and the independent check allowed 1 s for it. `TestDebitRightAfterAHealIsNotRefused` sends ten covered
debits within 0.9 s of a heal: nine were refused.

## Options

| Option | Outcome |
| --- | --- |
| Reconnect faster | Not built. It shortens the window, which stays at least a round trip. |
| Answer with a retryable error in a partition | Not built. A debit would get no decision until the heal. |
| Count only the silence after the debit's arrival | Chosen. The statuses, every 100 ms, are the probes. A stalled peer already had this rule, so one condition covers both. |

A refusal in a partition now takes 1.5 s instead of one barrier among the reachable regions, and occupies a request slot meanwhile. It reserves no rights.
`local_only` still refuses at once, and a request for an unknown account of a silent owner still fails at once, since it can be retried.

With a timeout below 1.5 s, no attempt would wait long enough. The shard already kept the priority of a debit that timed out, for 5 s, and now also keeps its arrival time.

Both allowances of 1 s are gone. The independent check keeps its own only for a region whose nodes restart.

## Cost on a hot account

A depleted account got 3,000 debits/s in `ap`, beside 3,000 other payments/s, and `ap` was cut off for 15 s. About 4,500 debits then wait at a time. The admission
controller ignores their latency, and counts none that is older than 600 ms. With JSON on a dev cluster, alternately:

| Machine | Refusal | Local p99, ms | Timeouts | Overload rejections |
| --- | --- | --- | --- | --- |
| Shared, load average about 40 | At once | 15; 109 | 99; 109 | 0; 203 |
| The same | After 1.5 s | 19; 31 | 211; 103 | 0; 0 |
| Beside two other clusters | At once | 128; 38; 36 | 195; 103; 105 | 0; 0; 0 |
| Beside two other clusters and 13 busy loops | After 1.5 s | 92; 81; 149 | 1,199; 2,398; 16,350 | 0; 0; 0 |

The last two rows are not comparable. But each waiting JSON request holds a connection, and has 0.5 s of its timeout to spare, so a node that lacks CPU time reaches timeouts and retries sooner.
At a load average of 235, one run had 549,395 unknown attempts and a local p99 of 10 s; the old rule was not run under that load. With the SDK, one run each had 3,977 timeouts before and 489 after.
