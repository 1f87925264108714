# An overloaded shard confirmed nothing, and a pause became an outage

This covers `leader-serves-repeated-and-expired-calls`, `saturated-leader-shrinks-window` and `stalled-gateway-sends-zero-retry-delay`.

**Found by** a model that did not write the code. On 126 machines at the peak, three times the load for 20 s left `us` without a payment on time 80 s later, with 113 elections, and a pause of 4 s cost `eu` 30 s.
On one machine, a shard behind eight gateways confirmed nothing at three times its capacity, although no client retried.

## Causes

1. Nothing bounded a gateway's calls to a shard. Its limit saw only confirmed writes, so timeouts and a leader's rejections never lowered it.
2. A gateway repeated each call every 700 ms. The leader served every copy, and started its timeout when it dequeued it.
3. The event loop took all queued frames in one iteration. That delayed commits and heartbeats.
4. The leader took each slow commit for the effect of its window, and shrank that to 128 writes, while reads and rejections took its time.
5. The retry delay was the latency of recent writes, which is 0 without any.

## Fix

| Part | Rule |
| --- | --- |
| Acknowledgement (version 7) | An envelope with calls has its send time. The receiver echoes the last one with its own clock, in its next envelope or after 60 ms. |
| One deadline (version 7) | Those echoes bound the offset of the two monotonic clocks. The caller states the send time on the leader's clock, erring late, and the leader subtracts the wait. It drops an expired call after decoding it. |
| Repeats | A call is repeated only once it or a later one is acknowledged, apart from 16 probes per shard and 100 ms. A replica drops the repeat of a payment or an account read that it is still serving. |
| A window per shard | It has no limit until a call is unacknowledged, or a write in the leader's backlog, for 150 ms. The limit then falls to what the shard has answered in that time, within a quarter to a half of the calls in flight, and to at least 128. It rises with each timely reply, and ends after 1 s without a queue. |
| The excess | It waits at the gateway, by client, for up to half its timeout. The queue holds three windows, or the shard's part of 4,096. A client with less than an equal part does not wait. Freezes have no window, and session reads one of their own. |
| The event loop | An iteration takes 48 KiB of the gateways' frames, from each in turn, after all other frames. |
| The leader's window | It leaves out the part of a commit's delay that reads and rejections have caused, by their count. |
| The retry delay | For a shard, the duration of its overload so far, from 0.1 to 1 s, plus up to a half at random. For a node, at least 0.1 s, and 1 s if it is full and completes no write. |

## What was rejected or failed

- **Latency as the window's signal.** Calls also wait for tokens and other regions, and would look like a stalled leader. The acknowledgement tells those apart.
- **The least observed delay as the clock offset, at the leader.** After a gateway's clock has stopped for a while, the leader would drop all its calls until the filter forgets. With echoes, one round trip corrects either clock.
- **Stamping a frame when it is read** misses the wait in the sockets of a paused leader.
- **Dropping the repeats of all calls.** Audits and reads of history rely on theirs.
- **The windows without the bound on an iteration.** The simulated leader's turns tripled until it lost its term, and it confirmed nothing in the surge's second second. The simulator now models that bound where it charges per byte.
- **Raising the limit for any old call that was acknowledged.** The calls of the first burst then restored the limit that they had lowered.
- **At most twice the limit for the clients with less than an equal part.** A batch's calls in flight exceeded that once the limit had fallen, and the others had 0.78 on time in `TestBatchOfTransactionsDelaysOnlyItself`.

## Results

The machine had a load average of 60 to 100, so the real runs show a collapse or its absence, and no capacity. Each is one run.

| Real processes | `7594b97d` | After |
| --- | --- | --- |
| Three times the capacity, without retries: median confirmed/s | 0 of 13,500 | 20,300 of 15,900; 11,900 without the bound on an iteration |
| A pause of 4 s at half load: median latency 8 to 15 s later | 10 s | 18 ms, as before the pause |
| Median retry delay during a pause | 0 | 1.1 to 1.25 s |

| Simulator, with clients that never retry, back off, or retry after 20 ms | Before | After |
| --- | --- | --- |
| `TestShardRecoversFromAPauseAtModerateLoad`: on time again after the pause | No confirmation in 8 s | After 1 to 3 s |
| `TestOverloadedShardKeepsItsThroughput`: the worst second, of about 2,500/s | 1,235, 1,746, 1,552 | Over 1,750 |
| `TestStalledShardLeavesItsGatewayToTheOthers`: most calls at a gateway, which has 8,192 unary slots | 12,008 to 14,958 | Under 4,096 |

"Before" has the simulator's bound on an iteration already. Without it, the worst second was 198.

**Further tests.** `TestLeaderDropsTheCallsThatExpiredDuringItsPause`, `TestCallKeepsItsDeadlineAcrossClockOffsets`, `TestWindowDoesNotShrinkForTheDelayThatOtherCallsCause`,
`TestBacklogOfGatewayFramesDelaysNoOtherFrameByAnIteration`, `TestRetryDelayIsPositiveWithoutCompletedWrites` and `TestRejectionHasTheRetryDelayOfItsShard`.

## Cost

- 20 bytes in each envelope with calls, and 21 in its answer. One more packet per 60 ms on a link whose calls all wait.
- While a shard has no leader, the calls beyond its window and queue get 429 at once, and a queued one after half its timeout. Before, they waited for their whole timeout.
- Under a standing overload a call waits up to about 1 s at its gateway.
- A replica keeps 16 bytes for each slot of each caller's router.
- Below version 7, calls count as acknowledged, so only a leader's backlog or an unknown leader limits a window.
- A replica still serves the repeats of transactions, freezes and reads other than of one account.
- Only the gateways' frames have the bound per iteration. The calls that other replica nodes forward have only their windows.
