# The SDK's token does not cover a payment that a lookup with its own token has found

**Found by** a model that did not write the code, reading the fix of [write-hides-lost-token](write-hides-lost-token.md), which caused it. A test with a mock node shows it.

**Symptom.** After a restore, a client with a token from before it calls `GetPayment` with `WithConsistencyToken("")`, and finds a confirmed payment. Its token does not cover that, so a read with it in another region may lack the payment.
With a token other than "", the payment's never enters the client's, since the node has merged the two.

**Cause.** The maximum of both tokens would hide a lost write in the client's, which is worse.

**Fix.** The SDK repeats the lookup (`client/lookup_token.go`). If the call had a token, and the client's does not cover the response's, the repetition has none, which gives the payment's own.
If that would replace components from before a restore, another repetition sends just those, so that it waits for no other region. If the node accepts them, the SDK merges the payment's token.
If it reports a loss, the call still returns the payment. The client's token stays, so every read with it fails, and the payment's enters it when one has.

**Cost.** A lookup with its own token can take a second round trip, and a third after a restore.

**Second fix.** A token that the application exported meanwhile lacked the payment, and so did the replacement that another client got. A node now adds the loss mark to the error of a lookup with a lost token, from cluster
version 5. The SDK does not know the mark's index otherwise. It sets the mark and merges the payment's token at once, as a write would.

**Rejected.** Failing the lookup with `ErrRestored`. For a lookup that also means that the payment's ID is lost, and the replacement would not be that of the call's token.

**Third fix.** With over 14 regions, a token has no room for the mark, and a node that rejects the lookup does not have the payment's timestamp for a marked component. Its error now has the
[gap ends](replacement-omits-concurrent-write.md), from which the SDK computes that component. Below cluster version 5, an exported token still lacks the payment, with any number of regions.
After a restore at version 3, which left no gap, a lookup hides a loss [as a merge does](merge-hides-lost-token.md).

**Tests.** `TestClientTokenCoversALookupWithoutATokenAfterARestore`, `TestClientTokenCoversALookupOnceItsLossIsReported`, `TestClientTokenCoversALookupButNotItsCallToken`,
`TestLookupRaisesTheLossMarkAboveOneThatWasReported`, `TestExportedTokenCoversALookupWithManyRegions` and, on real nodes, `TestClientsPassOnTokensAfterTheRestoreOfARegion`.
