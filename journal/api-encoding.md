# API encoding

## Problem

Users need JSON for curl and ordinary services, and the cluster needs about 40,000 operations/s per node without the API
taking the CPU that replication needs. Three interfaces must not mean three copies of validation.

## Choice

One protobuf definition. Unary gRPC, the JSON routes (grpc-gateway in process) and the batched `Execute` stream all go
through one `Converter`. The stream allocates one slab of requests per batch, its backend callback only appends to a
slice under a mutex, and one sender goroutine turns whatever has accumulated into messages. There is no flush timer, so
an idle stream adds no delay.

## Measurements

`go test -run '^$' -bench . -benchmem -cpu 1 ./internal/node/server`, three runs, Go 1.26.8, on a shared 32-core AMD EPYC
machine at a load average of about 15. The backend is a fake that answers at once.

One batch in flight over loopback. The time includes **both** client and server, on one core:

| Transfers per batch | µs per transfer | Allocations per transfer |
| --- | --- | --- |
| 1 | 32.8, 32.3, 30.7 | 46 |
| 16 | 3.9, 4.2, 3.3 | 14 |
| 128 | 1.9, 1.8, 1.4 | 12 |
| 1,024 | 1.7, 1.7, 1.2 | 12 |

At batch 16, 40,000 operations/s cost at most 0.17 cores; unbatched they would cost 1.3. Batching is the large gain.

The codec alone, decoding 128 transfers and encoding their results:

| Codec | µs per batch | Allocations |
| --- | --- | --- |
| standard protobuf | 157, 97, 112 | 780 |
| vtprotobuf | 61, 51, 41 | 780 |

vtprotobuf saves about 0.5 µs per operation and no allocation. The 6 allocations per transfer are three messages and
three strings. Decoding strings as views of the receive buffer would remove three, but any ID that a shard keeps would
then pin a whole batch; this was not tried. The slab and the reused result messages were not measured separately.

Formatting a one-region consistency token takes 101 to 106 ns and one allocation
(`go test -bench . -benchmem ./internal/base/token`). It has 20 characters, because a bit mask omits the zero components.

## JSON details that needed code

| Library behavior | Handling |
| --- | --- |
| protojson accepts `"100.00"` and `1e3` for an int64. The first most likely means major units, an error of 100x. | The body is decoded once more with `encoding/json`, and int64 fields must be in integer notation. JSON is not the hot path. |
| The gateway drops a header with non-ASCII bytes, which would turn a corrupt consistency token into a stale read. | Headers are parsed before the gateway. |
| The gateway overwrites a body's `account_id` with the path's. | A mismatch is a 400. |
| The gateway serves a form-encoded POST, which is curl's default, as a GET. | The fallback is disabled. |
| The gateway rejects `?page_size=`. A test found this. | Empty parameters are removed. |
| An enum value cannot be named `""`. | `Reason.none` is rewritten to `""` in responses and in the OpenAPI document. The cost: a client that parses responses with protojson needs `DiscardUnknown`. |

gRPC calls are authenticated in a tap handle instead of an interceptor, because a unary interceptor runs only after the
message has been decoded.
