# Memory that a request holds was not charged

This covers health-watch-retains-input, unread-byte-retains-response, chunked-bodies-close-connections, idle-streams-keep-batch-memory, grpc-decoding-exceeds-memory-limit and batch-token-stalls-node.

**Found by** a model that did not write the code, on real processes.

**Cause.** The limit of 256 MiB counted the length of a slice, and only until its handler ran. A remainder of one byte retains its whole array, a decoded message is up to a hundred times its
encoding, and HTTP/1.1 charged a body that had not arrived.

| Report | Before | Fix | After |
| --- | --- | --- | --- |
| health-watch-retains-input | 1,540 MiB from 1,360 streams without a token | `heldBuffer` charges the array, and moves a remainder of up to a quarter to its own. A public method takes 1 KiB. | 75 MiB from 2,000 |
| unread-byte-retains-response | 1,560 MiB from 7,000 requests | The same type holds the unsent body. A blocked stream keeps the charge of its request, and a socket's overflow has an array per chunk. | 116 MiB from 16,000 |
| chunked-bodies-close-connections | 218 of 1,100 connections closed, and another client's | The charge grows as the body arrives. | None closed |
| idle-streams-keep-batch-memory | 1,540 MiB from 380 streams | Pools for a batch's slots and for the renderer. A batch in flight is charged. | 118 MiB from 500 |
| grpc-decoding-exceeds-memory-limit | 4.5 to 5.1 GiB from 96 MiB | A scan checks the lengths of the lists before the decoder runs. One large body per processor is decoded at a time, and it stays charged. | 175 MiB |
| batch-token-stalls-node | 800 MiB, and 9 deposits timed out | A token's text loses its runs of separators once, where it is validated. | 26 MiB, no timeout |

The figures are the growth of the resident size in one run of each report's script. They did not run under a limit of 1 GiB.

**Not done: a check of the scope before decoding.** Each method names its scope where it converts its request, and any token may use `Execute`, so a table of scopes would repeat those and bound nothing more. The scan and the
semaphore apply to every token. Lists that only a replay has are bounded together, at 524,288 elements per message.

**Wrong first idea.** One limit on the elements of an operation, such as 256, would have allowed 2 million legs in a batch again. So each list of a payment has its own limit.

**Tests.** `held_size_test.go` in `httpio`, with seeded random frames, cancellations and partial reads after which the charge must be 0; `request_limits_test.go` in `server`.

**Cost.** A second pass over each gRPC message, and two more locks per batch; see [the cost of the API's checks](../api-checks.md). A body in several frames is charged up to twice its length.
