# What the fixes of journal/bugs cost in speed

`d572b19` and `50aa38b` ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores, with the `peak` and `bulk` commands of
[docs/performance.md](../docs/performance.md#method). No run had a violation.

| Workload | Figure | `d572b19` | `50aa38b` |
| --- | --- | --- | --- |
| `peak`, 60,000/s | `on_time_share` | 0.984, 0.988, 0.988 | 0.988, 0.987, 0.988 |
| | `local_p50_ms` | 5.5, 4.1, 4.9 | 5.1, 5.4, 5.3 |
| | `local_p99_ms` | 19.8, 14.1, 13.7 | 15.0, 17.6, 16.0 |
| | `cpu_us_per_payment` | 236, 235, 232 | 235, 233, 236 |
| `bulk` | `confirmed_per_second` | 444,000, 520,000, 462,000 | 510,000, 427,000, 451,000 |
| | `cpu_us_per_payment` | 41.3, 32.1, 35.3 | 32.3, 36.9, 39.3 |

Each median of `50aa38b` lies within the range of `d572b19`, so three runs show no cost. Both commands together took 54 s instead of 49 s. That was not profiled; `bench` now
also checks the hottest account's history.

After the later fixes, `d572b19` and `19f76a5` ran in the same way, again without a violation:

| Workload | Figure | `d572b19` | `19f76a5` |
| --- | --- | --- | --- |
| `peak`, 60,000/s | `on_time_share` | 0.967, 0.988, 0.988 | 0.987, 0.989, 0.988 |
| | `local_p50_ms` | 4.7, 5.6, 4.2 | 5.1, 5.0, 4.2 |
| | `local_p99_ms` | 43.8, 18.4, 17.0 | 17.8, 13.0, 14.0 |
| | `cpu_us_per_payment` | 256, 228, 248 | 242, 245, 249 |
| `bulk` | `confirmed_per_second` | 448,000, 425,000, 441,000 | 387,000, 400,000, 381,000 |
| | `cpu_us_per_payment` | 39.8, 37.3, 36.9 | 39.1, 36.7, 35.6 |

`peak` shows no cost. The median of `bulk` is 12% lower, at the same CPU time per payment. That was not profiled. The likely cause is that the [write-ahead log](bugs/k16-damaged-last-frame.md) now writes
every byte twice, and all nodes share one disk.

`d572b19` and `486b00e`, whose payee table verifies its entries, ran in the same way without a violation. The rates of these runs were not kept.

| Workload | Figure | `d572b19` | `486b00e` |
| --- | --- | --- | --- |
| `peak`, 60,000/s | `p50_ms` | 4.1, 4.2, 4.2 | 4.1, 4.8, 4.1 |
| | `cpu_us_per_payment` | 255, 244, 242 | 252, 248, 246 |
| | `disk_bytes_per_payment` | 4,680, 4,850, 4,480 | 5,950, 5,520, 5,840 |
| `bulk` | `p99_ms` | 858, 178, 229 | 517, 607, 591 |
| | `cpu_us_per_payment` | 42.6, 32.4, 31.0 | 34.7, 35.7, 38.2 |
| | `disk_bytes_per_payment` | 3,670, 3,230, 3,220 | 4,240, 4,200, 4,670 |

The medians of the CPU time lie within the ranges of `d572b19`. Those of the bytes written are 25% and 31% higher.

`d572b19` and `f1655e5` ran in the same way after one untimed run each, without a violation:

| Workload | Figure | `d572b19` | `f1655e5` |
| --- | --- | --- | --- |
| `peak`, 60,000/s | `on_time_share` | 0.988, 0.988, 0.988 | 0.988, 0.988, 0.988 |
| | `local_p50_ms` | 4.8, 3.7, 4.2 | 3.9, 4.1, 3.9 |
| | `local_p99_ms` | 16.1, 11.4, 12.3 | 12.5, 14.0, 11.2 |
| | `cpu_us_per_payment` | 237, 240, 238 | 242, 247, 243 |
| | `disk_bytes_per_payment` | 4,620, 5,010, 4,560 | 6,400, 6,040, 5,900 |
| `bulk` | `confirmed_per_second` | 531,000, 518,000, 517,000 | 428,000, 418,000, 429,000 |
| | `local_p99_ms` | 143, 243, 151 | 360, 667, 500 |
| | `cpu_us_per_payment` | 31.0, 30.5, 30.8 | 32.8, 35.6, 33.3 |
| | `disk_bytes_per_payment` | 3,400, 3,510, 3,370 | 4,390, 4,390, 4,320 |

By the medians, `peak` keeps its latency, at 2% more CPU time and 31% more bytes written. `bulk` is 17% slower, with 8% more CPU time per payment and three times the p99.
Five runs each of `3e33aab`, which differs only in replays, gave 403,000/s against 464,000/s, or 13% slower.

`d572b19` and `9f62977`, the last change of behaviour, ran in the same way, without a violation:

| Workload | Figure | `d572b19` | `9f62977` |
| --- | --- | --- | --- |
| `peak`, 60,000/s | `on_time_share` | 0.988, 0.988, 0.988 | 0.988, 0.988, 0.988 |
| | `local_p50_ms` | 4.6, 3.8, 3.7 | 4.2, 4.2, 3.9 |
| | `local_p99_ms` | 11.5, 10.9, 10.2 | 12.8, 14.4, 11.6 |
| | `cpu_us_per_payment` | 237, 240, 241 | 251, 249, 241 |
| | `disk_bytes_per_payment` | 4,280, 4,930, 4,670 | 6,090, 6,030, 6,120 |
| `bulk` | `confirmed_per_second` | 463,000, 510,000, 500,000 | 408,000, 411,000, 400,000 |
| | `local_p99_ms` | 164, 179, 183 | 516, 873, 725 |
| | `cpu_us_per_payment` | 34.3, 31.1, 30.0 | 35.2, 38.8, 37.4 |
| | `disk_bytes_per_payment` | 3,320, 3,380, 3,190 | 4,350, 4,680, 4,710 |

By the medians, `peak` has a p99 that is 2 ms higher, 4% more CPU time and 30% more bytes written. `bulk` is 18% slower, with 20% more CPU time per payment and four times the p99.

These workloads have no fault, and few refusals. The costs elsewhere are in each bug's file, and the largest is that of
[provable refusals](bugs/overdrawn-account-never-refuses.md). One-core machines and large clusters were not measured again.
