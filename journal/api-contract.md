# The API's contract

Using the first release as a bank would showed results that were wrong or easy to misread. Each case below was first
reproduced against `99caaee`, unless its test needs a new field or type to compile.

## One ID per change

| Key | Result |
| --- | --- |
| Account and `id`, or `related_id` for an expiry | The documented key. An expiry collides with its hold, and an opening with a payment that has the account's ID. |
| Origin and timestamp | Not built. Two shards can use one timestamp, and so do an opening and the freeze that comes with it. |
| Shard, origin and stream offset | Not built. A restored region reuses offsets for other payments. |
| Account, kind and `id` (of an expiry, `related_id`) | Chosen. It needs no stored byte, so old history has it too. |

`released` and `expire_time` were already stored in each posting's `Progress`. The simulator now ends every seed by comparing
all accounts with what a consumer rebuilds from one region's feed.

## Refusals in the SDK

A blocking write returns a `RefusedError` and still the response, which has the consistency token. `Submit` keeps a
refusal as a result: its callback promises a result or an error, never both. `GetPayment` is a read that succeeded, as
its 200 says over HTTP.

## Times

The core counts nanoseconds from 1970 to 2262, and the response showed the clamped value. Rejecting other years would
break the common "until 9999". The server now echoes the request, and carries its times in the page token, since a later
page may omit them. The clamp had also made a period from 2300 to 9999 "empty", and so an error.

## Page sizes

The first plan was a test on the default regions, but their largest entry has about 4,030 bytes, so 1,000 fit in 4 MiB.
With a region name of 16 characters the page had 4,459,102 bytes. Entries, statements and hot accounts now end at 2 MiB.
The feed had that limit already, but each shard could add one payment beyond its part, which with 4,096 shards is 18 MB.
An unfreeze lists up to 1,024 freezes, so a message of `Execute` results ends at 2 MiB of payments too.
By calculation, `batchGet` and an audit of all 17,576 currency codes stay below 3 MB.

## Error text

Rewriting protojson's messages was not an option: they are unstable on purpose. A body that fails to decode is walked a
second time, to find the first defect with its path. Valid bodies do not pay for that. A fuzz test requires that every
rejected body gets such a diagnosis. The text `rpc error: code = ...` came from the gateway, which formats a decoder's
error with `%v`; a field error now has a plain text and a gRPC status.

## OpenAPI 3

| Option | Result |
| --- | --- |
| grpc-gateway's `protoc-gen-openapiv3` | Not built. It is alpha, has no option for `snake_case`, and renames every schema, which breaks generated clients. |
| Convert the 2.0 output with kin-openapi | Chosen. Operation and schema names stay. |

A transfer has either `to` and `amount`, or `payees`. With `anyOf`, the types from `openapi-typescript` accepted a transfer
without `id`, and one without a payee. With `oneOf` they reject both. Only compiling a program against the types showed that.

## Health

grpc-go's health server holds a status that something must push, so every node would poll itself forever. This one probes
when it is asked, as `/readyz` does, and all `Watch` streams share one probe per 250 ms.
