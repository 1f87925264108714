# Independent check

A model that wrote none of the product checked the promises of the README and docs on real processes, at commit `dfce891`,
built from a fresh clone, on 8 cores of a busy machine. **No run had a wrong answer or lost a write. Four runs failed timing
rules**; see [Timing failures](#timing-failures). The previous check, at `9e6645b`, had no violation.

## Promises and evidence

The rules are those of `scripts/independent-check/check.py`, which shares no code with `internal/checker`.

| Promise | Rules |
| --- | --- |
| A confirmed payment is durable, and all regions agree within 5 s of a heal | `durability`, `convergence`, `equal_digests` |
| The same after a catch-up by net changes, with leaders killed around the heal | `catch_up_balance`, `catch_up_convergence`, `net_changes_used` |
| It appears exactly once in every region's entries, statements and feed | `*_exactly_once`, `equal_statements`, `statement_final` |
| One outcome per ID, in any region; another body is a conflict; similar IDs stay distinct | `single_outcome`, `conflict`, `lookup`, `unused_id` |
| No overdraft, and no right lost or duplicated | `no_overdraft`, `shares`, `exact_rights` |
| Transfers are atomic and money is conserved, also in a partition | `atomic_snapshot`, `conservation` |
| A client reads its own writes, with the token in another region | `read_your_writes` |
| A node that is not paused answers by the deadline, with a documented status | `deadline`, `valid_answer` |
| An isolated region keeps paying | `isolated_region_pays`, `always_confirmed` |
| A covered debit is not refused during an election, or if it starts over 1 s after a heal | `no_false_refusal`, `unavailable_needs_fault` |
| Captures and refunds stay within their limits; holds expire; freezes hold | `captures_within_hold`, `refunds_within_payment`, `hold_expired`, `account_frozen` |
| Membership changes, restores under load, and full, corrupt and rolled-back disks | The fault suite |

New in this check:

- IDs mix text and time-ordered names, also at both limits of the short encoding. One account per region takes about 190
  similar IDs: of 1 and 64 characters, and time-ordered ones that differ in one character.
- The whole state is read, and about 1,500 writes are looked up and retried in random regions, in four phases: after the last
  heal, a crash of all nodes, a restore of one region, and a restore of all.
- The fault of a single node no longer excuses `rights_unavailable`.
- `check.py` found each of five errors that were planted in a record.

## Runs

| Run | Seed | Confirmed | Result |
| --- | --- | --- | --- |
| `bench`, `peak`, SDK, 8,000/s; two 45 s partitions, three leader kills around each heal | 40251 | 944,251 | No violation; 80 net changes; converged in 2.7 s |
| `record.py`, `mixed`, 50 s | 40252 | 4,199 | No violation |
| `record.py`, `catch-up`, 60 s | 40253 | 5,515 | 5 `catch_up_convergence` |
| The same, 100 s, two at once | 40254, 40255 | 7,007, 7,266 | 19 `catch_up_convergence`, 2 `deadline` |
| The same, alone, with the readers started before the heal | 40255 | 14,190 | 6 `deadline`; all five heals converged in time |
| The fault suite | 40256 | | 20 passed; the failover measurement was skipped |

The `bench` run overloaded its cores, and refused 22,352 covered debits, which its checker allows in a run with faults. In it, one
node once dropped a 70.9 MB envelope for exceeding the transport's 64 MiB: `sendEnvelopes` does not limit an envelope's size.

## Timing failures

No limit was changed.

- `catch_up_convergence`: the recorder sent these reads 4.9 to 6.6 s after the heal instead of 4.5 s, and every balance was
  right. Moving the kill to another thread did not help. Starting the readers' threads before the heal, to read at 4.2 s, and
  running one cluster at a time did.
- Six `deadline`: all threads of the recorder stopped for 2.3 to 2.6 s. Python's garbage collector is the suspected cause, and
  is now disabled. No run above includes that change.
- Two `deadline`: a 504 was recorded after 2.5 s for a 2 s timeout, while two clusters shared the cores. The record does not show
  whether the node or the recorder was late.

## Not covered

- Power loss, partitions within a region and clock steps, which only the simulator injects.
- Partitions longer than a minute, several hosts, and the performance figures.
- Blocked UDP. Standbys and probes were enabled at every heal, but the record does not show which connection carried it.

## Following the docs

The README's demo and dev cluster, the integration guide, and the dev cluster's backup and restore ran as written. The README's
last read can precede convergence, and then lacks the withdrawal. The deployment guide was only read.

## After the last fix

At `dbeaede`, the product's author reran the unchanged `mixed` schedule with seed 40252: 50,409 calls and no violation.
The `catch-up` schedule with seed 40255 had 78,684 calls, seven heals and no violation.
