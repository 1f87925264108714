# Independent check

A model that wrote none of the product checked the promises of the README and docs on real processes, at commit `9e6645b`,
built from a fresh clone. **No run had a violation, and none was repeated.** All seeds were new. The runs shared one 32-core
machine, up to eight clusters at a time.

## Promises and evidence

The rules are those of `scripts/independent-check/check.py`, which shares no code with `internal/checker`.

| Promise | Rules | Checks |
| --- | --- | --- |
| A confirmed payment is durable, and all regions agree within 5 s of a heal | `durability`, `convergence`, `equal_digests` | 1,500 balances |
| It appears exactly once in every region's entries, statements and feed | `*_exactly_once`, `equal_statements`, `statement_final` | 1,500 histories, 10 feeds |
| One outcome per ID, in any region; another body is a conflict | `single_outcome`, `conflict` | 11,992 IDs, 726 attempts |
| No overdraft, and no right lost or duplicated | `no_overdraft`, `shares`, `exact_rights` | 13,287 postings, 360 final debits |
| Transfers are atomic and money is conserved, also in a partition | `atomic_snapshot`, `conservation` | 1,998 snapshots, 2,004 audits |
| A client reads its own writes, with the token in another region | `read_your_writes` | 1,876 reads |
| A node that is not paused answers by the deadline, with a documented status | `deadline`, `valid_answer` | 29,684 attempts |
| An isolated region keeps paying | `isolated_region_pays`, `always_confirmed` | 5 isolations |
| A covered debit is refused only around a fault | `no_false_refusal`, `unavailable_needs_fault` | 96 and 159 refusals |
| Captures and refunds stay within their limits; holds expire; freezes hold | `captures_within_hold`, `refunds_within_payment`, `hold_expired`, `account_frozen` | 755, 755, 10, 167 |
| Membership changes, restores, and full, corrupt and rolled-back disks | The fault suite | 20 tests |

## Runs

| Run | Seed | Faults | Result |
| --- | --- | --- | --- |
| `record.py`, 40 clients for 50 s, twice | 31852, 31853 | 51 kills, including of every process; 3 wiped disks; 6 pauses; 3 stops; 15 link faults | 9,548 confirmed |
| `bench`, `peak`, SDK, 10,000/s for 40 s | 31854 | Five rounds, each a link fault together with a wipe, a pause and a kill, a killed region or a paused majority | 384,967 confirmed; converged in 0.68 s |
| `bench`, `circular`, JSON, 500/s for 40 s | 31855 | The same | 12,841 confirmed; 0.19 s |
| `bench`, `card`, gRPC, 3,000/s for 40 s | 31856 | The same | 181,447 confirmed; 0.48 s |
| `go test -tags faultsuite ./internal/faultsuite -seed 31851`, in four parts | 31851 | Its own | 20 passed; the failover measurement was skipped |

No payment was left unknown. The `bench` runs refused 1,702, 1,472 and 341 covered debits, which the promises allow during
faults. Rehearsals at `fc4cbf3`, three of `record.py` and one of each `bench` run, had no violation either.

## Not covered

- Power loss, partitions within a region and clock steps, which only the simulator injects.
- Partitions longer than about 10 s, several hosts, and the performance figures.
- Faults filled most of each run, so these runs say little about liveness on a healthy cluster. The fault suite's
  `TestGrowReplaceAndRestartUnderLoad` does check it.
- `check.py` was not itself tested against planted bugs.

## Following the docs

One example failed: pasted as a block, the README's commands isolated `ap` before it had the new account, so the withdrawal
ended as unknown. That is the documented behaviour, and the README now reads the account in `ap` first.
