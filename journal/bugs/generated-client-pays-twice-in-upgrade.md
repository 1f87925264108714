# A node ignored gRPC fields that it did not know (open for `74d0812`)

**Found by** a model that did not write the code, on real processes. During an upgrade, a generated client's `match_any_region` reached a node of `74d0812`, which paid the repeat again.

**Cause.** The decoder skips unknown fields.

**Fix.** The scan before the decoder rejects a request, an operation or a batch with one, at any depth. The error is `UNAVAILABLE`, since a newer node may have executed an earlier attempt. Reserved numbers, the health service
and reflection are exempt. `TestRequestWithAnUnknownFieldIsNotExecuted` shows it.

**Open.** The released binaries cannot change. `74d0812` still ignores `match_any_region` and `durability`, and `7594b97d` any later field. A `oneof` that hides the ID from them would break today's clients.
`TestFourthReleaseRejectsMatchAnyRegion` is the expected failure.

**Cost.** See [the cost of the API's checks](../api-checks.md). A client of a later release must not send a new field of a read to this one either.
