# The cost of the API's checks

**Problem.** The fixes of [uncharged memory](bugs/health-watch-retains-input.md), [malformed HTTP](bugs/malformed-requests-execute.md) and [unknown fields](bugs/generated-client-pays-twice-in-upgrade.md) add work to every request.

**Method.** The benchmarks of `internal/node/server` with `-cpu 1 -benchtime 2s`, on an otherwise idle 32-core AMD EPYC virtual machine. The commits before and after those fixes ran alternately, four times each. The times include the client,
and the backend answers at once.

| Benchmark | Before, µs | After, µs | Bytes allocated |
| --- | --- | --- | --- |
| JSON transfer | 87, 93, 93, 96 | 93, 95, 102, 110 | 3,394 and 3,442 |
| JSON read | 81, 99, 100, 101 | 91, 93, 93, 105 | 3,377 and 3,425 |
| Unary gRPC transfer | 136, 144, 163, 167 | 149, 156, 159, 177 | About 6,870 and 6,905 |
| Decoding and encoding 16 reads, without a network | 10.8, 11.1, 11.2, 11.9 | 12.3, 12.3, 12.9, 13.1 | 320 |
| `Execute`, per transfer, batches of 1 | 95, 95, 101, 103 | 89, 90, 105, 105 | 1,645 |
| Batches of 16 | 9.9, 10.0, 11.6, 12.1 | 10.3, 10.6, 10.6, 11.2 | 951 |
| Batches of 128 | 4.3, 4.9, 5.5, 5.6 | 5.2, 5.6, 5.8, 6.0 | 919 and 1,045 |
| Batches of 1,024 | 2.0, 2.0, 2.2, 2.3 | 2.1, 2.2, 2.4, 3.3 | 925 and 1,029 |

Only the ranges without a network are apart: the scan costs about 0.1 µs per operation. A stream that becomes idle after each large batch allocates its list of completions again, which is the further 100 bytes.

**Left to try.** The scan could be part of the generated decoder, which would need a plugin for its generator.
