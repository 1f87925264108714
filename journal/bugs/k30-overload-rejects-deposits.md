# A saturated node answers late, and rejects deposits (in part open)

**Found** in the documents, by a model that did not write the code. A saturated node has answered after the deadline, and an overload or a slow disk rejects deposits with a retryable
error. Another such model ran `TestOverloadKeepsThroughputAndEnds` with other seeds, and found that a leader's turns grew past 1 s and cost it its leadership. Seed 1 then failed too, with a
p99 of 100.4 ms against a limit of 100 ms.

**Causes.** A node that stalls for 600 ms looks like a partition. At each apparent heal, every peer sent it all unacknowledged postings again, which lengthened the next stall. Below that,
a node's admission cannot shed most of its load: it follows other shards, and takes the postings of four other regions.

**What was fixed.** An interruption of under 3 s within one term no longer rewinds a flowing stream; the receiver reports a gap if something was lost. A shard's reports omit its own
region's marker, which the coordinator never read. In the simulator, with seeds 1 to 8:

| | Seeds with a turn over 1.1 s | Seeds with several elections | Local p99 in the third second after the overload, ms |
| --- | --- | --- | --- |
| Before | 5 | 3 | 100, 6,657, 5,406, 59, 5,810, 6,186, 84, 5,071 |
| No rewind | 0 | 0 | 100, 810, 233, 18, 70, 161, 78, 401 |
| Also smaller reports | 0 | 0 | 58, 3,820, 210, 55, 71, 179, 64, 635 |

Seed 1 has no such stall, so only the smaller reports made it pass. Other requests no longer crowd out deposits on a node with capacity to spare: see
`blocked-json-reads-reject-deposits`, `bulk-freezes-bypass-admission`, `expiry-entry-deposes-leader` and `staged-backlog-applied-in-one-turn`.

**Tried and dropped.** A floor of 16 instead of 128 requests in flight on a stalling node, and calling a period congested when half of its writes are slow. Each lowered most
seeds' p99 somewhat and rejects more deposits, but the turns kept growing.

**What remains.** Half of the seeds still take over 3 s to recover. Bounding a turn needs flow control toward a saturated follower and on live streams, which was not built.
Deposits that arrive faster than a majority can sync them must wait or be rejected.

**Why the other seeds fail.** A later run of seeds 1 to 6 had a p99 of 52, 4,193, 281, 80, 59 and 420 ms. Counting the bytes that each node receives, of the 500 KB/s that the test lets it process, showed two causes.

- At the test's low rate, with no overload before it, a coordinator's node is already 92% busy: 195 KB/s of Raft messages and 110 KB/s of reports, which follow the cut interval and not the load. The other 8% must drain the backlog, and
  the credit rounds of the debits that wait take another 30 to 70 KB/s. So the third second passes or fails by chance. A latency of seconds in that test is mostly a rejected payment, which its client resolves only after the load.
- In seed 2, one node received about 390 KB/s of other regions' postings throughout the overload, none of them repeated. Rejecting its own clients cannot shed that.

A fix needs reports that omit unchanged markers, and admission that sees the lag of the other regions. The second would let a slow region reject another's deposits, which the design avoids. Neither was built.

**The cause behind those.** In each failing seed that was examined, the first elections had given one node three or four of the five groups. With 4 s before the load, in which the preferred leaders take over, all of 12 seeds passed, against 6.
The handback needs 50 heartbeats at which the preferred leader's claim to be eligible is under 100 ms old. A saturated leader's own turns take longer, so it kept its groups until the overload had ended.

A leader whose heartbeat is late, and whose node leads two groups more than the preferred one, now hands back after 300 ms. Of seeds 1 to 16, 15 pass, against 7 before. In seed 3, the node that took over later lost its groups in elections, and
the p99 was 4,844 ms instead of 308. A node that is already saturated still keeps its groups. Two other attempts failed:

| Attempt | Seeds of 12 that pass |
| --- | --- |
| Reports omit unchanged markers | The same 6 |
| The wait counts elapsed time, and a claim is valid for 900 ms, so that a saturated leader hands back | 7, and two of the others had a p99 of 3 and 6 s instead of 0.3 and 0.6 s |

**Cost.** After a real partition of under 3 s, the stream resumes one round trip later.

**Tests.** `TestShortInterruptionRepeatsOnlyWhatWasLost` and `TestLateLeaderOfTwoMoreGroupsHandsBackEarly`. `TestEveryDepositOfABurstIsAccepted` is expected to fail.
