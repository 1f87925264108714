# Thousands of waiting unary calls, and retries without back-off

## Problem

The [independent check](independent-check.md#the-check-at-44fa3e9) kills two nodes of a region for 5 s, under 5,000 JSON payments/s. One of three
runs had 59 answers later than 2.4 s for a timeout of 2 s, and the surviving node stayed overloaded for 42 s. At 8,000/s, the test failed every time.
All runs here have the nodes on 21 cores with two threads each, the generator on 10, and a probe of 60 reads/s per surviving node on one.

The first guess was the parsing that precedes a rejection. Authentication and the first pass over the body were 5% of the profile. The causes were:

| Cause | Evidence |
| --- | --- |
| A timeout was sent at the deadline, so any wait for a CPU made it late | The probe's 504s took 2.0 to 2.6 s |
| With 18,000 goroutines, a collection took 0.25 to 0.45 s, and one began every 0.7 s. The pacing of 10% assumed a pointer-free heap. | `GODEBUG=gctrace=1` |
| A rejection costs nearly as much as a payment. Retries then keep the run queue long, so admission falls to its minimum, which causes more retries. | 300 closed-loop clients got 12,900 confirmations/s from one node; 12,000 got 360, and 10,800 rejections/s |
| The generator kept 10,000 idle connections from the first outage, and ran out of file descriptors in the second. It could not dial the restarted nodes, so one node took the region's load until the end. | 20,000 descriptors; no request in the restarted nodes' metrics |

## Changes to the node

1. **Margin.** Each pending submission makes requests time out 0.1 ms earlier, up to a quarter of their timeout.
2. **Headroom.** The heap may also grow by a multiple of the goroutine stacks' size.
3. **Pacing.** A rejection waits 0.5 ms for each one that is waiting.

`bench-faults.sh majority --interface json --rate 8000 --seed 94012`, with the unchanged generator, in three alternating rounds:

| Code | `deadline` violations | Slowest probe, s | Largest node at the end, MiB |
| --- | --- | --- | --- |
| Before | 3,892; 1,252; 4,565 | 2.68, 2.59, 2.74 | 484 to 508 |
| Margin alone | 253; 1,679; 12 | 2.41, 2.43, 2.32 | 501 to 518 |
| Headroom alone, 16 times the stacks, up to 512 MiB | 1,803; 485; 1,502 | 2.43, 2.29, 2.49 | 790 to 1,040 |
| Pacing alone | 6,205; 3,194; 8,991 | 2.83, 2.65, 2.82 | 473 to 499 |
| All three | 0; 0; 23 | 1.87, 1.88, 1.88 | 844 to 866 |
| **All three, with 8 times the stacks, up to 256 MiB** | 0; 0; 17 | 1.93, 1.94, 1.92 | 657 to 670 |

Pacing alone makes this test worse. Its gain is throughput under sustained retries. With 12,000 closed-loop clients:

| Code | Confirmed/s | Slowest answer, s |
| --- | --- | --- |
| Before | 360 | 3.03 |
| Margin and headroom | 1,010 | 2.61 |
| Pacing alone, up to half the timeout | 720; 780 | 2.20, 2.80 |
| All three, up to a quarter | 530; 600 | 1.69, 1.53 |
| Up to a third | 1,990; 11,690 | 1.83, 1.59 |
| Up to a half | 11,650; 6,440; 8,510 | 1.87, 2.23, 2.06 |
| Up to three quarters | 8,320; 10,140 | 2.62, 2.52 |

A longer delay protects throughput and costs deadlines. 40% lies between the two rows that nearly keep both.

### What failed

- The first pacing counted only the preceding rejections. The first one then never waited, so the count stayed near zero.
- The second allowed 16,384 delayed rejections, each for 40% of the client's timeout. A review and the independent check both found that these
  could hold every connection: at 4,000 rejections/s with a timeout of 20 s, a healthy node took up to 10.5 s for a deposit. The delay is now at most
  0.8 s, and none begins above 12,288 open calls. That costs throughput with 16,000 clients: 5,100 to 6,100/s became 800 to 8,000/s.
- The margin could end every attempt of a committed freeze before its withheld confirmation. Freezes are exempt.

### Result

`scripts/retry-storm.sh`, `79d9ed0` and `c4a72bf` alternately, on another, idle machine:

| Clients | Confirmed/s before | After | Slowest answer before, s | After |
| --- | --- | --- | --- | --- |
| 300 | 19,200; 16,900; 17,200 | 17,100; 15,800; 18,500 | 0.06, 0.06, 0.06 | 0.05, 0.07, 0.06 |
| 9,000 | 5,300; 13,800; 2,600 | 17,300; 16,200; 17,200 | 1.37, 1.29, 1.30 | 1.43, 1.27, 0.95 |
| 12,000 | 1,300; 1,900; 1,400 | 12,700; 14,000; 11,300 | 2.70, 1.93, 2.72 | 1.51, 1.46, 1.90 |
| 16,000 | 1,100; 1,100; 1,000 | 800; 8,000; 1,100 | 2.13, 2.21, 2.16 | 1.76, 1.87, 1.82 |

### Twice the rate

At 10,000/s, with more threads and memory for the generator, the independent check found 14 answers that a node sent after 2.42 s, in one of three
runs. They had expired after 1.52 s. The profile was flat, and the node was saturated by timeouts, rejections and their retries. Times below are
from the generator's `TCP_INFO`, so they exclude its own delays.

| Code | Slowest answer at 10,000/s, s | At 12,000/s | `deadline` violations, in that order |
| --- | --- | --- | --- |
| `c4a72bf` | 2.11, 2.02, 2.42 | 2.58 | 0; 0; 14; 137 |
| A margin of up to half the timeout | 2.33, 2.14, 2.30 | 2.08 | 159,907; 0; 0; 12,297 |
| **The wait in the socket is deducted from the timeout** | 2.09, 2.13 | 2.09 | 0; 0; 0 |

The larger margin made every client retry sooner, which loaded the node further and twice saturated the generator. The deduction shortens only the
requests that have already waited. The node reads that wait from `TCP_INFO`, because a busy Go process leaves ready sockets in the kernel, where no
goroutine can time them.

Three passes proved too little. In six runs, the independent check again found answers of 2.5 s, and gRPC probes of 3.0 s. Another 0.9 s passed inside
the node, probably while an answer waited in the run queue behind new requests. So with 1,024 open connections, a request now takes one of 64 semaphore
slots after its first read, and yields once. New requests then queue at the semaphore, where their wait is deducted. Alternating runs on another machine:

| Load | Code | `deadline` violations | Slowest JSON answer, s | Slowest probe, s |
| --- | --- | --- | --- | --- |
| 12,000/s, two threads per node | `fd24e0b` | 10,158 (on a busy host); 0; 0 | 3.32, 2.00, 2.00 | 2.89, 1.75, 1.74 |
| | **Semaphore** | 0; 0; 0 | 2.00, 2.02, under 2 | 1.73, 1.58, 1.66 |
| 9,000/s, one thread per node | `fd24e0b` | 4,701; 0; 110 | 2.54, 2.00, 2.47 | 3.31, 2.34, 2.81 |
| | **Semaphore** | 0; 0; 0 | 2.08, under 2, 2.00 | 2.08, 1.77, 2.11 |

In `scripts/retry-storm.sh` with 16,000 clients, it lowered the slowest answers from 2.30, 1.87 and 1.83 s to 1.59, 1.47 and 1.46 s. With 9,000 clients,
throughput was 15,900 to 16,200/s without it and 12,400 to 17,500/s with it.

The changes up to `fd24e0b` cost the SDK nothing: `peak` at 60,000/s took 209 to 219 µs of CPU per payment before them, and 205 to 208 after.

## Changes to the generator

They came after the node's, so that the failed test could be repeated unchanged. In a traced run at 9,000/s, 1,820 of the 1,821 attempts above
2.2 s had begun while the generator's 10,000 connections to the node were busy, and waited up to 0.84 s for one. Such an attempt now fails
unsent, and is counted and retried. Idle connections close after 2 s. There is still no back-off.

A model that wrote neither change reviewed this one and the earlier rise from 1,024 to 10,000 connections. It found the test wrong before each, and as strict
for every request that is sent. The load is slightly milder: unsent reads are dropped, and a node keeps fewer idle connections.

### A cheaper JSON client

At `be6d849`, three of the independent check's six runs at 10,000/s had late answers, which the kernel had received on time. The generator had 10 cores, and used
up to 9 during an outage. I first guessed at the search for ephemeral ports, or at threads that wait for a larger descriptor table. A profile of a failing run showed neither:

- When it fell behind, before the first fault, the host was taking 4 to 5 of the machine's 32 cores as steal time. The earlier failures have no record of that.
- Every delayed request then opened a connection, with two goroutines and their buffers. That delayed the next ones, up to the limit of 20,000 descriptors.
  Dialing was 18% of the busy time, and page faults 16%.

Timing the rule from `TCP_INFO` would have excused the generator, but also a node that is slow to accept. So the rule stayed, and the generator became cheaper.
Seed 95021, with `GOGC=1000 GOMAXPROCS=10` as in the check; the rows ran one after another, not alternately:

| Generator | Runs | CPU per payment, µs | Most cores busy in one second | Lag p99, ms | `deadline` violations |
| --- | --- | --- | --- | --- | --- |
| `net/http` | 1 | 606 | 8.7 | 35 | 360 |
| `fasthttp`, which has no goroutine per connection | 2 | 459, 455 | 8.3, 8.3 | 3.6, 2.2 | 0 |
| **Also no dial for 10 ms after a refusal** | 6 | 373 to 410 | 5.5 to 6.5 | 2.0 to 3.2 | 0 |
| The same with default settings | 6 | 328 to 361 | 4.9 to 6.1 | 1.7 to 8.4 | 0 |

With `fasthttp` alone, dials took 28% of the busy time around an outage. Two more of its runs passed with default settings. Another two had 224 and 1,174
violations, while I ran the simulator's tests on the same cores by mistake. So the generator's delay still counts; it only has more headroom.
`bench` now counts violations per rule, and lists 100 of each.

A model that did not write the change reviewed it against mock servers. It found the old generator wrong, and the new one as strict on deadlines. It also found three
regressions, all fixed: reads were sent up to five times, an oversized answer was no longer a violation, and the violations of a part with the old record format were dropped.
Two differences remain. A request on an idle connection that the node has closed fails and is retried, where `net/http` dialed again. A restarted node is dialed up to 10 ms later.

## A queue at the admission limit, and one deadline

Above 12,288 open calls, rejections left at once and took the CPU. But 16,000 clients on a node that confirms 20,000/s need no rejection: each
can wait 0.8 s. So calls above the admission limit now wait in a FIFO queue. A rejection carries the write latency plus the age of the oldest waiter
as its retry delay. The controller also counts the inbox's backlog as latency, which replaces the delay limits of the inbox and the proposer.

The deadline is now the arrival plus the timeout. The margin, its exemption for freezes, the floor of a quarter of the timeout, and the timer
of each unary call are gone. The core gets the remaining time; before, a wait in the inbox moved its deadline. Six constants were deleted, and one added.
These changes were measured only together.

`scripts/retry-storm.sh`, alternately on an idle machine, with each cluster on 11 cores and its clients on 6 (JSON) or 4 others:

| Clients | Confirmed/s before | After | Retries/s before | After |
| --- | --- | --- | --- | --- |
| 2,000 JSON | 19,068; 22,309; 22,776 | 21,793; 22,589; 21,406 | 0 | 0 |
| 16,000 JSON | 7,577; 6,719; 5,223 | 19,952; 19,784; 17,606 | 10,923 to 14,900 | 148 to 370 |
| 4,000 gRPC | 48,489; 54,638; 56,992 | 58,548; 60,838; 56,605 | 0 | 0 |
| 16,000 gRPC | 45,890; 47,398; 48,386 | 56,910; 58,223; 52,155 | 7,829 to 9,686 | 0 |

An earlier comparison ran four clusters at once on that kind of machine, and all but `overload.sh` shared their cores with their clients. In its first
round, the cores waited 68 s (before) and 14 s (after) for the host, and the generator of `majority` lagged by 280 and 26 ms at p99.

| Load | Before | After |
| --- | --- | --- |
| 16,000 JSON clients on six cores, confirmed/s | 3,896; 8,413; 7,763 | 3,581; 10,865; 10,642 |
| Their slowest answer, s | 7.5, 3.1, 4.0 | 3.6, 2.6, 2.9 |
| 16,000 gRPC clients on six cores, confirmed/s | 4,354; 24,320; 23,669 | 19,916; 29,114; 29,472 |
| `overload.sh 48000` on three cores, confirmed/s | unfinished after 62 s; 31,406; 39,031 | 32,286; 33,681; 34,809 |
| Its local p99 from 2 s after, ms | 2,396; 1,528 | 854; 524; 2,388 |
| `bench-faults.sh majority` at 8,000 JSON payments/s, `deadline` violations | 8,099; 0; 0 | 521; 0; 0 |

The 521 were not traced at the time. `majority` at 8,000/s was later repeated with the generator on the cluster's cores, a header with the node's times, and a
generator that waits 4 s longer. For the attempts above 2.4 s, these are the medians in ms:

| Cores | Wait of the machine's cores for the host, s | Violations | Until the node's socket | In the node | Until the generator has the answer | Above 2.4 s in the node |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 5; 23 | 0; 1 | | | | 0; 0 |
| 12 | 63 | 29,157 | 598 | 1,996 | 443 | 23 |
| 8 | 5; 23 | 21,398; 22,417 | 9; 69 | 1,998; 1,998 | 785; 490 | 1,920; 658 |
| 8 | 63 | 519,118 | 3,080 | 65 | 740 | 1 |

So this test fails once it lacks CPU time, as in that first round. The node mostly decides at its deadline, and the rest is spent in run queues. A starved
node is late itself for up to a tenth of those attempts, by at most 0.6 s. Six runs with busy loops on the same cores had over 350,000 violations each.

Three mechanisms stayed:

- **The SDK's window.** With the retry delay alone, `overload.sh 45000` on three shared cores confirmed 44,550/s, against 59,290 with both and 58,062 before (one run each).
- **Paced rejections**, for outages, in which no call completes and a queue would not move.
- **The listener's semaphore**, on the evidence above. Removing these last two was not tried.

## Open

- 16,000 JSON clients keep 82 to 92% of the throughput. The loss was not profiled; the collector's scan of their stacks is a suspect.
- More than 16,128 clients were not measured, nor was `majority` above 8,000/s without the margin.
- `overload.sh` on three cores counts 36 to 54 elections, before and after the queue. It had none at `7901c6f` on four. The cause was not isolated.
- The generator saturates at 25,000 unary gRPC payments/s with this fault (lag p99 23 s). It then reports `deadline` violations that are its own.
- The wait of a unary gRPC call to be read is not deducted.
- The call limit applies to each page of a CSV statement, so an overload can break a download, as admission already could.
- Unit tests cover the computation of the headroom, but only the runs above show that it is applied.
