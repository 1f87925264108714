# Long queues of waiting debits

## Problem

A payer with 90,000 debits/s that runs dry has thousands of debits waiting in each region, each for about one round trip. Every arrival, commit and
watch made the leader review that whole queue in its next turn. That was 23% of its profile, and the other payments fell from 0.987 to 0.91 on time.
In plain `peak` it was 12% of the leader with the hot account.

## Options

| Option | Result |
| --- | --- |
| Review only the head | Not built. While other regions spend the last funds, every waiting debit needs a new barrier. Renewed only at the head, 16 debits would be refused per round trip. |
| Review a long queue only once its arrivals have paid for it | Not built alone. Rights that arrive would lie unused until then, and a new debit would start its barrier late. |
| Group the debits by barrier, and skip whole groups | Not built. A barrier starts every 14 debits, so the gain is a constant factor. |
| **The head and the new debits at every review, and the rest once the arrivals have paid for it** | Below |

A queue of up to 64 debits is reviewed as before. A longer one earns four visits per arrival, and one per 16 µs, which bounds the work for a queue without arrivals.
The priorities of expired debits were also scanned at every cut, and now expire in order. A retry is appended, and sorted at the next complete review.

## Result

`TestDebitsOfADryPayerCostFewVisitsEach`, in the simulator, with three regions and debits in one:

| Debits/s | Visits per debit before | After | Longest wait, both, ms |
| --- | --- | --- | --- |
| 5,000 | 90 | 23 | 199 |
| 20,000 | 92 | 12 | 202 |
| 90,000 | 93 | 9 | 206 |

The first guess was that the cost per debit had grown with the rate. It grew with the wait: a debit was visited once per turn.

With real processes at 45,000 debits/s, three regions sharing four cores of a heavily loaded machine, reviews took up to 30% of a node's profile before,
and up to 14% afterwards (one run each). The shares on time of those runs show only the load of the machine.

## What remains

- A small debit behind 16 that the share does not cover waits for the next complete review: at most a quarter of the time in which the queue's length arrives, or 16 µs per waiting debit.
- A borrow request and a balance query still read the whole queue, a few times per 25 ms at most.

## The other payments

The target is that they stay within 0.01 of their share beside a funded payer, at 90,000 debits/s. **It is missed from 30,000.** `TestMeasureDryPayer -hard-case.seed` has three regions of four shards
in the one-core model. The payer is empty for about half of the 4 s that count.

| The payer's debits/s | The others on time, seeds 1 to 3: funded | Dry | Median refusal, ms |
| --- | --- | --- | --- |
| 15,000 | 0.993, 0.993, 0.993 | 0.990, 0.978, 0.989 | 286 to 352 |
| 30,000 | 0.995, 0.985, 0.995 | 0.964, 0.908, 0.942 | 367 to 602 |
| 90,000, seed 1 | The model overloads, and the run fails | The same | |

In seed 1, every late local payment was on the payer's shard, whose half seconds had 0.26 to 0.98 while it was empty.

**Wrong guess: the refusals come in bursts.** They do: one barrier released up to 6,000, and typically 1,500. "Experiment: limit the refusals that one account has proposed" allowed 256, or a 16th of the queue.
The others then had 0.962 and 0.912 in seeds 1 and 2, and the median refusal rose from 440 and 602 ms to 782 and 653. With 128 or a 64th, they had 0.963 and 0.926, and seed 2 had 10,834 timeouts.

The likelier cause is the leader's load, which was not isolated: a refused debit is proposed twice, once to find the share too small and once to record the refusal. Skipping the first proposal behind a long queue was not built,
since that one also finds the outcome of a retry.

## Many short queues

On real one-core machines at 180,000/s, the busiest leaders spent 9.3% of their process on reviews, 2.6% on the router's sweep, 2.7% on waiting reads, and 2.2% on observing postings.
Most waiting debits of `peak` are alone in their queue, and every cut, barrier answer and 25 ms reviewed all queues.

The table has the CPU time of all 30 nodes in the simulator's profile, per payment: `peak` at 30,000/s for 6 s, with two shards and the one-core tuning. The machine was heavily loaded,
and a sample is 0.06 µs, so the ranges are wide: two profiles before, and three after. Applying entries took 14 to 15 µs in all of them. No real machine was measured.

| Change | Part | Before, µs | After |
| --- | --- | --- | --- |
| A queue is suspended until a posting on its account, its barrier, its next timeout, or a fault | `Borrower.Flush` and `MarkAllDue` | 2.8 to 2.9 | 1.1 to 1.6 |
| | Visits per debit | 21.8 | 5.4 |
| Each block of 64 calls has the time of its first timeout, and a sweep skips the others | `Router.Tick` | 0.2 to 0.4 | Up to 0.06 |
| One queue of waiting reads per round | `PollWaiters` | 1.3 to 1.9 | 1.4 to 1.9 |
| A filter of 1 KiB before the maps of queues and logs | `ObserveActivity` | 0.2 to 0.3 | 0.2 to 0.3 |

- **Wrong guess: `PollWaiters` is a scan.** Nine tenths of it are the answers to the reads that it resumes. The filter's gain is below the noise too.
- The router keeps its slots instead of a `waitqueue.Queue`, since a reply removes its call by index.
- The suspended queues are in one `waitqueue.Queue`. A passed barrier or a timeout still reads all its entries, of 56 bytes each, but no queue, debit or account.
- While a peer is unreachable or stalled, a region is closed, holds are overdue, or a net change is applied, every queue is reviewed as before. So is an account that other regions keep debiting.
- `Rebalance`, at 2 to 3 µs, is unchanged. Its work is already per posting, and mostly cache misses.

With real processes, `dry-payer`-like traffic at 20,000/s, nine nodes on three cores and the data on tmpfs, this and the [account checks](refusal-latency.md) raised `on_time_share` from 0.929, 0.937 and 0.933
to 0.947, 0.947 and 0.945, alternating. The CPU time per payment was 86 to 93 µs before and 75 to 93 after, which is noise. The builds also differ by other work of that day.
A first pair on the machine's shared disk had 0.878 and 0.537, the second with the alarm for a stalled disk.
