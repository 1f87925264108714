# Followers as proxies of a busy leader

[The hub](hub.md) has replaced this mechanism.

## Problem

On a one-core machine a packet costs 140 to 200 µs ([small-machines.md](small-machines.md)). In the simulator a busy leader
exchanged 3,400 messages a second with other nodes, and under half of them were with its followers. Those were at 700.

The floor is four messages per round: 1,333 a second at rounds of 3 ms, plus heartbeats.

## Options

| Option | Result |
| --- | --- |
| Followers run the credit and replication senders on their own committed state | Not built. Followers learn of a commit a round later, barrier answers and closed timestamps need the leader anyway, and every protocol would need its own failover between followers. |
| The leader keeps all logic, and its envelopes travel inside its Raft messages | Chosen. It is one mechanism in the outbox, and no other component sees it. |

The first design only switched to the direct path when a proxy fell silent. That loses what was in flight, and a call is
repeated only after 700 ms, a credit after 1 s. So envelopes are kept until acknowledged end to end, and repeated on the direct
path. The same rule keeps streams in order when the direct path overtakes the longer one. A path is probed before use, so a
partition behind a proxy causes one fallback and no flapping.

## Measurements

All are from the simulator, which charges no CPU time: they show the saved messages and the added delay, but not the gain in
latency on a saturated machine. `peak`, 20,000 accounts, 12 nodes and 4 shards per region, one-core tuning, 0.5 to 1 ms per local
hop, one run of 1.9 s each. Messages are those sent and received per second, without clients. "Cross-region" is the mean latency of
the payments that needed another region, mostly borrows. "Lag" is the mean `lag_seconds` of the leaders.

"Background credits" is an unsafe stand-in for credits off the confirmation path: it confirms after the debit, and sends credits and
their acknowledgements every 12 ms.

| 20,000/s, sent to leaders | Median leader | Busiest follower | Local p50 / p99, ms | Cross-region, ms | Lag, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 3,391 | 1,523 | 11.1 / 20.9 | 262 | 167 |
| Proxies | 1,503 | 2,771 | 15.4 / 28.0 | 285 | 180 |
| Background credits | 2,720 | 1,522 | 4.5 / 10.2 | 265 | 175 |
| Both | 1,498 | 1,942 | 4.2 / 15.1 | 283 | 191 |

The busiest follower also leads the coordinator. The runs below are of an earlier commit, at which it could be the proxy for its
region's credits. It now serves the other regions.

| | Median leader | Busiest follower | Local p50 / p99, ms | Cross-region, ms | Lag, ms |
| --- | --- | --- | --- | --- | --- |
| Proxies | 1,462 | 3,112 | 15.7 / 28.1 | 283 | 179 |
| Both | 1,459 | 2,306 | 4.3 / 14.9 | 278 | 190 |
| Both, with two reports per cut in place of three (not kept) | 1,462 | 2,224 | 4.3 / 15.0 | 293 | 204 |
| 6,000/s sent to random nodes, before | 3,584 | 1,760 | 13.7 / 28.1 | 259 | 166 |
| The same with proxies | 1,388 | 3,349 | 20.9 / 42.2 | 289 | 184 |

Proxies move packets and do not remove them. While a confirmation waits for its credit, or calls come from every node, one
follower gets most of the leader's former rate, and a payment takes 4 to 7 ms longer. So only one-core nodes use proxies.

## Faults

| Fault | Cost |
| --- | --- |
| A proxy is killed under load | The slowest local payment took 50 ms, against 19 ms without proxies. No stream had a gap. |
| A proxy is cut off, in either direction | At most 26 ms within the region, and 193 ms over an 80 ms round trip |
| The proxies reach only their own group | Once, 211 ms plus the round trip |

## Not done

A node's background messages stay near 400 a second by a spacing that grows with the shard count, as the cut interval does. That was
not measured above 4 shards. Reports are not combined on their way to the coordinator, and link statuses keep their rate.

## The rules at b49466a

On one core, a shard leader with a round at least every 12 ms, or with envelopes to 16 shard leaders in 200 ms, uses
each follower that leads no shard as a **proxy**. Its envelopes for
other nodes travel inside its next Raft message, and theirs inside the proxy's next acknowledgement. One proxy serves the region's
shard leaders and the other the remote regions; above eight shards, they share the leaders.
An envelope waits for that message at most 24 ms, or 12 ms within the region if a request may need it.

The calls and replies of writes skip the proxies while a leader can afford it: up to 1,000 envelopes per second each way on an idle node, and
none at full load. A leader's replies to its own proxies always leave at the commit.
A proxy that becomes the leader selects its own at once.

The repeats below are one message per lane. As a packet each, about 40 of them delayed the writes of a leader that stepped down. The slowest local payment of `TestHandoverDelaysRequestsLittle`,
with [the payday policy](payday.md), fell from 37.4 to 27.8 ms.

A path is used once a probe has passed it. A sender returns to the direct path, and repeats its unacknowledged envelopes there, if:

- the proxy lags by the credit barrier's interval (36 to 192 ms), or by 192 ms for another region. The other follower then takes over.
  Above eight shards, a route within the region moves there at once, without the direct path.
- the peer has not acknowledged an envelope within the round trip plus 268 ms, or longer above 33 shards.
- an envelope exceeds 64 KiB, or holds a net change or backfill.
