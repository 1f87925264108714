# The SDK's token does not cover a payment that a lookup with its own token has found (open)

**Found by** a model that did not write the code, reading the fix of [write-hides-lost-token](write-hides-lost-token.md), which caused it. A test with a mock node shows it.

**Symptom.** After a restore, a client with a token from before it calls `GetPayment` with `WithConsistencyToken("")`, and finds a confirmed payment. Its token does not cover that, so a read with it in another region may lack the payment.
With a token other than "", the payment's never enters the client's, since the node has merged the two.

**Cause.** The maximum of both tokens would hide a lost write in the client's, which is worse.

**Considered, and not built.** The SDK cannot set a loss mark, whose index it knows only from a history ID. Repeating the lookup with the client's token would make a call that sends none wait for a cut-off region,
and would report the loss to a caller that did not ask.

**Workaround.** Use the `consistency_token` of the returned payment, or omit the option.

**Test.** `TestClientTokenCoversALookupWithoutATokenAfterARestore` is expected to fail.
