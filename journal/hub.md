# The hub

## Problem

Every pair of a region's shards exchanges credits and barrier rounds, through followers, on timers that grow with the shard count. At `74d0812` a read takes
58 ms at the median with 4 shards and about 250 ms with 65, against a limit of about 6 ms, and a follower has five times the packets that Raft needs.
A prototype that only rerouted the same messages through two hubs gained nothing: 0.984, 0.981 and 0.970 on time against 0.968, 0.987 and 0.955, and reads of 56 to 59 ms against 52 to 57.
So the protocol must change, and it was modelled first.

## The protocol

The hub sends each leader one **pulse** per period, and each leader sends one **answer** after its next Raft round. An answer has:

| Part | Content |
| --- | --- |
| The leader's round | Its term, a new round number, its watched accounts, and for each source the newest term in which it has confirmed that it leads |
| For each other shard | The credits that it has not acknowledged, the cursor of its stream to here, and the **echo** of its newest round with the committed end of the stream to it |

A pulse has the parts of all answers for one leader. The model's hub keeps each shard's last answer. The real one only concatenates the encoded parts by destination node, so it knows neither shards nor leaders.

1. A source adopts a round only if it is newer than the last, and its sender has confirmed its leadership since the source's term began.
2. It echoes the round once it has committed the watch list, and has confirmed that it leads, both after the round arrived.
3. A read waits until its leader has confirmed that it leads, every source has echoed a round that started after the read arrived, and the credits up to those ends have **arrived**.
4. If no credit since its arrival names the account, committed or not, it answers with the state at its arrival. Otherwise it watches.
5. A watch is in effect once a round that lists it has been echoed, and the credits **to that account** up to the ends have committed.
6. Only the destination acknowledges a credit.

Rules 3 to 5 are weaker than the pairwise barrier's, which waits until all credits up to the ends have committed. That saves a Raft round in every read.

Every rule is end to end, so safety does not depend on the hub. It may lose its state, drop the credits for a silent leader, or run twice. The pairwise rounds are the same
messages on direct paths, so each leader can switch by itself, provided that it keeps its watch lists.

## Options

| Option | Verdict |
| --- | --- |
| Number the pulses, and let a read take the ends of the pulse after the one that its leader had answered | It saves the echoes, a few bytes per pair. But the numbers need a hub's identity, so two hubs or a restart would need a rule of their own. Not chosen. |
| Take the ends of any pulse that arrives after the read | One period faster, and wrong: seed 0 of the model. |
| Let the hub acknowledge credits | Wrong for watched accounts (seed 9), and the hub would have to be durable. |
| Store a notice of each credit on a quorum of hubs before confirming | Reads would need no source, but every payment would wait for the same two machines. Not modelled. |
| **Echoes of rounds, through a hub without state** | Chosen |

## The model

`internal/testtools/model/pulse` has three shards with two accounts each, and two hubs. A deposed leader keeps receiving and sending, and some of its proposals commit without
its knowledge. Messages are lost, repeated and overtaken, hubs restart, and a quarter of the runs start with pairwise rounds. A read must have every posting that a client knew of when
the read arrived, and every one that was known before a posting in its answer was sent. After the faults, every read must end, and one of a settled account within three pulses.

300,000 seeds passed, with 7.6 million reads and 5.3 million elections. Each rule is needed:

| Rule removed | First failing seed |
| --- | --- |
| The echo; its term | 0; 0 |
| The reader's quorum round; the source's | 987; 268 |
| The wait for the credits up to the ends | 24 |
| Uncommitted credits count | 6 |
| The watch; its wait for the account's credits | 28; 4 |
| The watch list is committed before the echo | 356 |
| The sender's confirmation in the source's term | 252 |
| Only newer rounds are adopted | 9 |
| Only the destination acknowledges | 9 |
| The watch lists survive the switch | 644 |

It has no refusals, which are reads under a watch, and no cuts. The hub only delays their reports, and `internal/testtools/model` already lets those arrive in any order.

## What was built

`internal/core/hub` keeps the messages of the pairwise rounds, so the last release understands them. What changed is their timing, and rules 3 to 5.

| Question | Decision |
| --- | --- |
| When does a leader answer? | Once per pulse, after the Raft round for it, and no earlier than two thirds of the interval, since the answer would only wait at the hub. |
| When does the hub pulse? | When all leaders that it has asked have answered, and at least max(8 ms, 0.75 ms per shard) after the last pulse. It waits at most 12 ms longer, and not again for the same leader. |
| Which node? | The coordinator's leader, unless it leads a shard, is slow or has timed out. Each leader decides alone. |
| A hub fails | The hub acknowledges each answer. After 40 ms without that, a leader repeats its messages to the next node, and probes the first. The timeout doubles in an overload. |
| A payment to a watched account | Its credit and the acknowledgement go directly, after a repeat of the credits that may be at the hub. |
| Idle | A shard reports only a change. The coordinator asks for a missing report once a posting waits for a cut. |
| The last release | Its leaders keep their proxies only while those forward and acknowledge, so a node still does both. |

The watch list's entry now serves as the quorum round of its echo. Before, most echoes took two rounds.

## Measurements

```sh
escrowsim --workload peak --faults= --single-core --charge-cpu --accounts 300000 --duration 3s --warm-up 1500ms --skip-verification \
  --nodes 12 --rate 60000 --route-to-leaders --clients 1
```

A temporary patch gave both builds the same slow and fast machines, and counted the messages by kind. Cells list two or three seeds. "Before" is the parent of the hub's commit, or `e14079b0` where marked with a dagger.
"After" also has the other changes of that day, one of which [defers appends](fixed-cost.md#rounds-for-the-slower-follower). In the rows with 6 gateways and with 2 regions it did so at any load, and otherwise only on a saturated leader. Times are in ms, and messages per second, without clients.

| Load | | `on_time_share` | Read p50 / p99 | Leader's messages | Follower's | Hub's |
| --- | --- | --- | --- | --- | --- | --- |
| 1 SDK client per region | Before† | 0.987, 0.988, 0.988 | 64 / 82 | 880 to 980 | 1,140 | |
| | After | 0.987, 0.988 | 37 / 55 | 1,050 | 440 | 1,180 |
| 12 gateways | Before | 0.936, 0.955 | 63 / 97 | 2,650 | 1,260 | |
| | After | 0.948, 0.968 | 63 / 109 | 2,520 | 400 | 1,150 |
| 6 gateways, 40,000/s | Before† | 0.984, 0.980 | 58 / 77 | 2,510 | 1,380 | |
| | After | 0.981, 0.968 | 49 / 90 | 2,510 | 450 | 1,260 |
| 16 SDK clients | Before | 0.759, 0.799 | 86 / 177 | 940 | 1,120 | |
| | After | **0.662, 0.740** | 82 / 240, 481 | 890 | 410 | 1,100 |
| The same, 40,000/s | Before | 0.939, 0.929 | 72 / 104 | 1,030 | 1,200 | |
| | After | **0.898, 0.903** | 56 / 98 | 960 | 430 | 1,160 |
| 2 regions, 30,000/s | Before | 0.993 | 53 / 70 | 970 | 960 | |
| | After | 0.993 | 31 / 42 | 790 | 460 | 1,250 |
| 32 shards on 96 nodes, one region, 120,000/s | Before† | 1.000 | 143 / 163 | 670 | 1,360 | |
| | After, saturated from 60% | 1.000 | 65, 84, 81 / 87, 108, 107 | 1,000 | 500 | 2,400 |
| The same on 99 nodes, so that the hub is no shard's follower | | 1.000 | 73, 69, 67 / 100, 96, 88 | 1,000 | 310 to 510 | 2,230 |

With two regions 80 ms apart, the median borrow fell from 302 to 260 ms, and the median refusal from 384 to 324 ms. After the hub was killed, the slowest read took 65 ms. An idle hub has 25 messages/s with five regions, against the coordinator's 35 before.

On real processes, on a loaded machine with several nodes per core:

| | Before | After |
| --- | --- | --- |
| Three nodes, 3 shards, `retail` at 5,000/s: CPU per payment; read p50 / p99 | 173, 161 µs; 23 / 46 | 153, 151, 156 µs; 22 / 35 |
| The same with 64 shards | 480, 492 µs; 112 / 138 | 318 µs; 83 / 149 |
| `bulk` with 3 shards, thousands of payments/s | 232, 259 | 266, 308, 312 |
| Two regions of 12 nodes, `peak` at 8,000/s: a follower's TCP segments/s, with and without data | | 570 and 130 |

A cluster of `74d0812` with proxies in use was restarted node by node under load, and had no violation. An old leader kept its two upgraded followers as proxies.

### Each change

One run each, of seed 1, unless a cell says otherwise.

| Change | Effect |
| --- | --- |
| The hub alone, with the other regions on direct paths | Reads of 36 / 52 with one client. But a leader had 440 more messages: 150 for the hub, and 350 for the other regions. Gateways fell from 0.945 to 0.816, and 16 clients from 0.79 to 0.48. |
| The same parts sent directly, every 8 ms | With 4 shards, 1,650 messages against 1,200, the same read p50, and 0.980 against 0.987. With gateways, 0.65 against 0.78. |
| A peer's status no longer triggers a batch, and a saturated leader sends every second cut | 350 messages with other regions became 190. Without the first, 16 clients at 40,000/s had 0.861 against 0.893. The second is within the noise, and costs a borrow 20 to 40 ms. |
| A saturated leader's rounds grow by up to 3 ms | Gateways: 0.83, 0.85 to 0.92, 0.94 |
| Its pulses slow down, and lateness reports travel in them | With the rounds limited to 7 ms: 0.947, 0.966. Reads rose from 54 to 67 ms. |
| Reads between nodes wait for a write while one is saturated | Unary calls to all nodes at 6,000/s: 0.881 to 0.989, as with proxies, with 1,130 messages for calls instead of 1,620 |
| A saturated hub lengthens its interval by half | With 32 shards, two of three seeds had reads of 118 to 144 ms before, because the hub reached its quota and the leaders moved on. |
| No hub in a region of three nodes | The second transit of the credits made `TestOverloadKeepsThroughputAndEnds` recover a second later. |

### What failed

- **Wrong guess: a report in every answer is free.** At pulses of 3 ms its bytes slowed the recovery from an overload, so reports keep their own pace.
- **Wrong guess: two shards need no hub.** On six nodes, their direct messages took a leader with a payroll over its quota: 0.95 on time against 0.98.
- **Waiting for a second cut with a full batch** saves no packet, and doubled a stall. It cost payments beside a payroll 1 to 2 points.
- **Notices through the coordinator** ("Experiment: relay the leaders' notices through the coordinator") saved an idle leader 14 messages/s, or 48 of its 397 TCP segments, and added 20 to the busiest node. A gateway no longer noticed a broken link before its first call.
  So notices stay direct. Clock readings ride on every envelope, pulses included.
- **Replication through hubs** was not built. It would take the last 240 messages from a leader, but by estimate adds 30% of a core to the hub in the model, and puts it between the regions' failure detectors.

## What stands in the way

- **Sixteen SDK clients are 3 to 10 points worse.** The leader has no more messages than before. Neither shorter rounds, nor sending at every cut, nor splitting other regions' batches over several entries changed it, and the cause is not known.
  The splitting did raise the gateways' 0.943 to 0.961 in one run.
- **Reads through gateways take 49 to 63 ms,** because the model's leaders are then 70 to 80% busy, and slow their rounds and pulses to keep payments on time.
- **A borrow takes its round trip plus 180 ms.** It needs a cut in each region, which are 50 ms apart, about six pulses, and up to 30 ms of spacing for its request. Cuts every 20 ms with a spacing of 10 ms gained 24 ms in five regions, for 90 more messages per leader.
- **One hub is 62 to 74% busy at 32 shards.** A second level would need acknowledgements between hubs, and was not built.

## The rules in full

A region's leaders exchange credits, barrier rounds, reports and cuts through one node, the **hub**. So a leader has one packet each way per interval, whatever the shard count.

1. The hub sends each leader a **pulse**, with all that the others have sent it.
2. The leader processes that in its next Raft round, and sends one **answer**, with a part for each other leader.
3. The next pulse leaves when all answers have arrived, and at least 0.75 ms per shard after the last, or 8 ms on one core. It waits for a silent leader only once. Without an answer there is no pulse.

The hub stores nothing, and only the destination acknowledges a credit. So any node can be a hub, and a region may have several at once. Each leader takes the coordinator's leader,
or the next node if that one is slow, leads a shard, or has not acknowledged an answer within 40 ms, on one core with up to 10 shards. It then repeats what was in flight.

No payment waits for the hub: a credit that a confirmation waits for goes directly, as does its acknowledgement. All these messages go directly in a region of three nodes.
