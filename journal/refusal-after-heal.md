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

## Half a second, by probes

The wait of 1.5 s was that of a reconnection, plus slack. But the question is only whether the peer was still cut off when the debit arrived, and one unanswered round trip answers it.

| Option | Outcome |
| --- | --- |
| Wait 0.5 s, and rely on the standby connection | Not built. Without a standby, as after a restart of the peer, a heal takes 0.85 s. |
| Count an accepted TCP connection as a sign of life | Not built. A proxy accepts it in a partition too. |
| A retryable error after 0.5 s | Not built. The retry would still wait until 1.5 s. |
| UDP probes that need no connection | Chosen |

While a peer is silent, a leader's node probes two of its nodes every 80 ms. A debit is refused after 0.5 s if two rounds since its arrival have had a round trip and no echo. An echo restores the
wait of 1.5 s, but is no answer: a node with a revoked certificate echoes too. Each node probes every region once at its start, and uses the short wait only for those that have echoed. So blocked UDP
and an earlier release cost time, and cause no wrong refusal.

That one probe did not cover UDP that becomes blocked later. The region then counted as silent for good, which kept the short wait and stopped the search for relays around a broken link.
Traffic on a connection now starts a round every 10 s, and unanswered probes are no evidence once traffic has arrived 15 s after the last echo.
Three regions ran on real TCP with 14 isolations, of a region or of one node's route to the others, and with all UDP dropped from 3 s on. Before the change, one debit was refused after a heal, and 37 while
only one node was cut off. After it, none was. That is one run each, on a loaded machine, and the faults were drawn anew.

The first design forgot a heal through a third region, which takes about 1 s to become a route. So each status lists the regions that its sender's probes find silent, and the short wait needs that from every peer that is heard.
The 0.5 s are what this report takes at round trips of 250 ms.

Debits that need the lost region, on a dev cluster of three regions on three cores of a loaded machine. One run each, with 180 to 200 debits per cell, as p50 and p99 in ms:

| After 5 s | Before | After |
| --- | --- | --- |
| The debit's region is isolated | 1,524, 1,544 | 521, 536 |
| The lender is isolated | 1,523, 1,541 | 520, 539 |
| The lender's nodes are killed | 1,528, 1,614 | 525, 546 |

Neither version refused a debit in the 3 s after the heal. `TestDebitRightAfterAHealIsNotRefused` covers a slow reconnection, blocked UDP and a heal through a third region.
