# Pacing the backfill

## Problem

After a heal on 245 one-core machines, local p99 was 5 to 15 s for ten seconds, long after the balances had agreed. The first
guess was the hot account waiting for rights, since it is 1.5% of that load. But deposits had the same tail, so a leader was
saturated. Backfill had a fixed budget of 6 MiB/s per receiving node, about four times a leader's live traffic there, and
the sender had none: a leader of the region that was cut off serves four peers at once.

## Options

| Option | Result |
| --- | --- |
| A lower fixed rate | Not built. It slows the history on machines that have CPU to spare. |
| Pause while commits are slow | Not built. A slow disk would leave the history incomplete forever. |
| Divide the rate and the window while commits are slow (kept) | Below |

A leader averages the time from an entry's first command until it is applied, over 100 ms. At 20 ms or more the divisor
doubles, up to 12; otherwise it falls by one. The constants are first choices and were not varied.

## Measurement

30 one-core machines, 2 shards, 1,000,000 accounts, `peak`, 0.1% loss between regions, `ap` isolated for 42 s. The builds ran
alternately on the same machines. Latencies are local, in ms, over the 15 s from about 2 s after the heal. The load ended 29 s
after the heal, which shortens the history's time, more so for the throttled build. No run had a violation.

| Rate | Build | p50 in the partition | p50 | p99, median second | p99, worst second | History, s |
| --- | --- | --- | --- | --- | --- | --- |
| 45,000 | fixed | 23 | 53 | 184 | 317 | 19 |
| 45,000 | throttled | 26 | 40 | 141 | 195 | 37 |
| 70,000 | fixed | 38 | 104 | 383 | 3,019 | 36 |
| 70,000 | throttled | 37 | 57 | 290 | 420 | 42 |
| 70,000 | fixed | 34 | 88 | 449 | 1,939 | 33 |
| 70,000 | throttled | 37 | 64 | 246 | 428 | 46 |

This is a trade: statements return later so that payments are not delayed by seconds. Payments were preferred. The commit
before "Slow the backfill while a leader's commits are slow" has the fixed rate.
