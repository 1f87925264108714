# Splitting the node's core into packages

## Problem

Thirteen components of `internal/core/replica` embedded `*shardLeader`, which reached everything through `*Host`. None could be
tested alone or moved to a follower. Credits, the barrier, borrowing, forwarding and links had no direct tests.

## Design

`96a9363` moved them into the packages of the [source layout](../docs/architecture.md#source-layout).

- **No component points to its parent.** A constructor takes what the component uses: the ledger, the proposer, the links.
  `shard.Leader` passes each input to its parts, and their results, such as `replication.TickResult`, to the others.
- **`turn.Context` is what all components share:** the time of the turn, the configuration, the known leaders, counters, alarms
  and the first failure. It refers to no component, so a test can build one.
- **Upward calls are functions:** `call.ReplyFunc`, `borrow.Options.ProposeWrite` and `link.Table.BeforeSend`.

No other layout was built.

## The simulator's results are unchanged

`escrowsim --seed N` prints a hash of the run's trace, and all counters. For seeds 1 to 40, against `96a9363^`:

| Version | Seeds that pass | Identical trace hash and counters |
| --- | --- | --- |
| `96a9363` | 40 | 38; seeds 34 and 36 differ |
| `96a9363` with the correction | 40 | 40 |

The split had changed one behaviour. The old code marked the shard's report dirty whenever a net change of its own region started.
The new code inferred that from a change of `markerTimestamp`, and so missed a net change that started at an unchanged clock.
The replicator now records the event itself. No check failed in either version, so only the comparison found it.

## Scenario files

39 [scenario files](../docs/testing.md#scenario-files) run one component each, with a real ledger, proposer and outbox, in under
0.1 s per package. Their output was generated, and then checked against the rule in each file's comment. Twelve mutations were
tried, two each in links, forwarding, the barrier, the borrower, the lender and credits. Each fails at least one file. Examples are
acknowledging a credit before its commit, counting a barrier answer before a cut covers it, and ignoring unseen grants.

The files replace `shard.Leader` with a few lines of test code, so its wiring is covered only by the simulator and the cluster tests.

## Not done in the split

- A shard has no `Step`, `Tick` and `Ready` like etcd's `RawNode`. It writes to a shared outbox, and `shard.Leader` calls a concrete `raftgroup.Group`.
- The SDK does not share `internal/core/router`.
- The host is still the package `replica`, and has no scheduler for background work.
- `ledger.Ledger` is still one type, with 160 methods.
- The time constants were moved, not merged. There is still no single queue-delay controller, absolute deadline, congestion window
  per link or failure detector, and elections still learn stalls.
