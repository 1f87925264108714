# The hub: its protocol and its model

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

The hub keeps the last answer of each shard, and a pulse has the parts of all of them for one leader.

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

## Estimates

A read waits half a period for its leader's next answer, one for the sources' rounds and one for the echoes, and two hops. With a period of 8 ms, that is 22 ms at the leader.

- Aligning the [gateways' batches](gateway-batches.md) with the rounds gained nothing, so the pulse need not set their phase.
- A batch of credits must not split one payment's credits, on which [session reads](session-reads.md) rely.
- With 4 shards, sending the parts directly costs a leader 750 packets/s instead of 250, and saves the hub's hops. The hub should be compared with that.
