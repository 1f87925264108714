# The API's cost per operation

## Problem

A one-core leader serves 4,500 payments and 4,500 reads a second on a budget of 10% of its core, and a packet costs its
machine 140 to 200 µs ([small-machines.md](small-machines.md)). Benchmarks counted 17 allocations to decode, describe and
render one read, 19 to decode it in the SDK, and 154 for a JSON transfer, whose body was parsed three times.

## Changes

Old and new test binaries ran alternately with `-test.cpu 1`, on 32 AMD EPYC cores at a load average of 55 to 73. **Times are
noisy**; the allocation counts repeat exactly. The effect on `on_time_share` was not measured.

Per operation on the `Execute` stream, three runs:

| Change | Benchmark | Allocations | µs before | µs after |
| --- | --- | --- | --- | --- |
| A stream reuses a read's request, account and map of rights | `StreamReads` | 6.1 to 0.1 | 1.92, 1.83, 1.78 | 0.86, 0.84, 0.90 |
| An account's sums share one string | `ReplyWithAccount` | 11 to 6 | 0.80, 0.72, 0.76 | 0.70, 0.61, 0.81 |
| The SDK allocates a result with its variant, and copies its strings at once | `DecodeResults/account` | 19.4 to 4.4 | 1.74, 1.53, 1.53 | 1.11, 0.98, 1.11 |
| The same | `DecodeResults/write` | 5.4 to 2.4 | 0.54, 0.47, 0.45 | 0.42, 0.36, 0.42 |

The second row's time is within the noise. The SDK allocates 7 to 8% more bytes. One copy per batch would save another
allocation, but an application that keeps one ID would then retain up to 512 results.

Per request over loopback, with a fake backend. CPU is user plus system time, the client's included, in five runs:

| Change | Benchmark | Allocations | CPU µs before | CPU µs after |
| --- | --- | --- | --- | --- |
| `internal/base/flatjson`; a body that cannot name a path's ID is not parsed for one | `JSONRequest/transfer` | 154 to 108 | 77, 68, 77, 59, 64 | 57, 56, 63, 58, 55 |
| | `JSONRequest/read` | 127 to 103 | 66, 62, 66, 60, 60 | 59, 63, 56, 55, 58 |
| The gateway copies fewer headers into gRPC metadata | `JSONRequest/transfer` | 108 to 99 | 57, 56, 63, 58, 55 | 56, 42, 57, 49, 52 |
| | `JSONRequest/read` | 103 to 94 | 59, 63, 56, 55, 58 | 48, 50, 53, 52, 59 |
| 64 gRPC stream workers; no other count was tried | `UnaryCall` | 169, unchanged | 77, 80, 81, 65, 76 | 78, 72, 73, 53, 72 |

`flatjson` declines whatever it does not fully understand, and protojson then decides, so errors have one source. A fuzz test
compares the two in both directions.

Two changes are in `bench` alone:

- It decodes JSON with `flatjson`. A write's and a read's response together take 46 allocations instead of 87, and 9.1, 8.2 and
  9.1 µs instead of 14.3, 9.0 and 14.6.
- Its unary gRPC client has static flow-control windows, as the SDK has. By default grpc-go sends a ping after a response, to
  estimate the bandwidth. `TCP_INFO` counted 412 to 414 segments for 100 sequential calls before, and 213 to 214 after.
  **An application's own grpc-go client still causes those packets** unless it sets the same options.

## What remains

After the first JSON change, the gateway and everything below it were 34% of the benchmark's profile, and the rest of
`net/http`, with its system calls, 33%. Replacing either was not tried.

One profile of `peak` at 25,000/s, with 50,000 accounts and the whole dev cluster on three shared cores, put 10% of the nodes'
CPU into streams, routing and serving calls. Three other costs stood out:

| Function | Share of CPU | Cause |
| --- | --- | --- |
| `demandPolicy.Rebalance` | 4.5% | Placement runs on the leader |
| `Borrower.reviewQueue` | 3.7% | Each review loads the account into a new allocation, and scans for ended debits |
| `addMachineCounters` | 1.4% | A status request reads `/proc` on the event loop |
