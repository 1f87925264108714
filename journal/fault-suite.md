# The fault suite, planted bugs and fuzzers

## Problem

The simulator replaces sockets, files, signals, the SDK and the node's driver, so it says nothing about them. And a
simulator that passes says little until it is shown to fail.

## Fault suite

Each scenario has a cluster of its own, so that one failure does not cause others and scenarios run in parallel. Three
regions are the fewest that exercise relays. `bench` supplies the load and the checker, through an observer that tells
the scenario when the accounts are open. The first version of that hook was never called, and every scenario under
load passed without a single fault; the harness now fails if the load ends before it was seen to start.

The emptied and rolled-back disk scenarios first stop a second replica, and later the third. The damaged replica and
the lagging one then form a majority that lacks confirmed payments, which a disk damaged beside two healthy replicas
never shows.

A full disk is a file size limit of 0 on the running node. A small tmpfs would need privileges.

| Failure | Cause | Fix |
| --- | --- | --- |
| A region whose disks were all rolled back served again | See [region-rollback.md](region-rollback.md) | In the witness check |
| Unary gRPC answers came after 2.5 s, with a timeout of 2 s | `bench` sent no `Request-Timeout`, so the node used the call's deadline, which includes the generator's grace | `bench` sends the header |

The 13 scenarios then passed at 150 payments/s (seed 2) and at 1,400 payments/s (seed 3), in about 18 s each.

Pinned to two cores of a busy machine, with two scenarios at a time, five scenarios failed the deadline check by up to
1.8 s, and broke no other rule. One cluster uses about 2.5 cores, so the 24 processes and the generator were starved.
The limits stayed as they were; the harness now runs one cluster per three cores. All 13 then passed on the same two
cores with the same seed, in about 250 s.

A review of that change, by a model that did not write it:

- No limit, rate, seed, fault or assertion changed, and on a large machine ten clusters still run at once.
- Two of the five failures were of the SDK's own 2.5 s timeout, which is a timer in the test process that no node can
  delay. In two more, unary calls returned after up to 3.8 s although the generator cancels them at 2.5 s. So the process
  that takes the times was itself up to 1.3 s late, and those runs could not judge the nodes. The fifth was 48 ms
  over the allowed 400 ms, in the same run. That is starvation, not a hidden bug.
- What the suite lost is an accidental test of starved nodes. The deadline promise holds only for a process that gets
  CPU. Saturation is now tested on purpose, and that did find bugs: see [overload.md](overload.md).

`TestGrowReplaceAndRestartUnderLoad` failed once in that run, after 108 s: 60 s of waiting for a confirmation, which
began about 45 s into a test whose load lasts 40 s. The commands had outlasted the load, so no payment was left to
confirm. Timed again on two cores they took 33 s. The load now lasts 70 s, with the same checks.

A model that did not write that change reviewed it. The rate, seed, commands, assertions and the 60 s limit on each command are
the same, `AssumeHealthy` still makes every false refusal a violation, and 75% more payments are checked. The old test also
bounded the sum of the commands at 40 s by accident; no document promises that. The assertions after the load run up to 30 s
later, but never had a deadline. It is as strict on every promise.

## Failover

Six faults at `peak`, 2,500 payments/s and 30,000 accounts, on a 32-core machine whose load average from other work was
between 47 and 76. Shards confirmed again after 281, 285 and 278 ms when killed, and 282, 273 and 270 ms when paused.
That is the election timer, so nothing was tuned. A closed socket could start the election of a killed leader earlier,
but would not help a paused one. Local payments on other shards had a p99 of 15 to 56 ms after a fault and 17 to 52 ms
before it, so this run shows no effect of the fault, and cannot show whether they stay under 30 ms.

Head-of-line blocking was the suspect for the slow payments on other shards, and none was found. In the simulator, which
has no SDK, their longest latency after a kill or pause at 20,000/s is 13.7 ms. On real processes, at 5,000/s on eight
cores of a busy machine, their p99 was 17 to 57 ms after 18 faults, above 30 in 7, and 13 to 56 ms before them, above 30
in 4. The last 12 faults had `eu` as a control. The two worst, 51 and 47 ms, were 51 and 43 ms there too, so they come
from the shared cores. Three others, 31 to 38 ms, were 17 to 20 ms there, and are not explained.

## Planted bugs

Switches in the production code were rejected: they cost a branch, and one could be left on. Patch files break on any
nearby edit. A substitution of one expression breaks only when that expression changes, and then a normal test fails.

- The first `confirm_before_credit` also skipped marking the credit stream as sending, and was caught as a broken closed
  timestamp. It was narrowed to the confirmation, so that the checker's read rules have to catch it. With all kinds of
  fault it then survived two minutes on one busy core, since a credit overtakes the next read unless it is lost or
  delayed. With only loss and reordering, seed 3 catches it.
- `read_from_deposed_leader` is the hardest of the others: seed 16 with only partitions and pauses (seed 4 with a
  later core). The rest fall to one of
  seeds 1 to 3.
- The bugs that lose acknowledged log entries are caught by Raft's own assertion before a client sees the loss, and
  several others by the ledger's invariants. The checker's rules are tested separately, with recorded histories.

## Fuzzers

Each new fuzzer ran for 10 s on two cores, and the envelope fuzzer for 40 s (7,172 inputs, since each starts six
hosts). They found one panic: a credit command with a batch of one to three bytes reached `Cursor.Advance`, which reads
a four-byte hash. `Cursor.Accept` now rejects such a batch. The leader's validation had kept it out of the log.

## On separate machines

Twenty one-core machines ran `peak` at 3,000/s for 30 minutes, with power loss of single nodes and of regions, pauses, replaced
machines, 5% packet loss and partitions.

- At `dfce891` the run failed with 594 violations. The 100 listed were all `final_rights`. A partition had been scheduled too
  late, and was in force during the final withdrawals, which require healed links.
- At `dbeaede`, 5.4 million payments ended with no violation or unknown outcome. Faults covered only about 13 of the 30
  minutes, and one machine was replaced.

Two further runs had a random fault about 8 s after each other one ended, throughout, and 5% loss on one link between regions all the
time. Neither had a violation or an unknown outcome.

| | `7d2f6c8`, 31 minutes | `be5d983`, 30 minutes |
| --- | --- | --- |
| Payments | 5,582,958 | 5,404,006 |
| Power loss of a node; of a region | 16; 16 | 16; 11 |
| Pauses; replaced machines | 14; 8 | 13; 12 |
| Periods of 5% loss on every node; partitions | 11; 14 | 11; 10 |
| Share of false refusals, which partitions and lost regions allow | 0.33% | 0.25% |
