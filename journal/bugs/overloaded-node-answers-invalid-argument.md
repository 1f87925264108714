# An overloaded node answered valid requests with 400

**Found by** a model that did not write the code, on real processes. Retries of confirmed transfers got it too.

**Cause.** The timeout of a header ran while the request waited for the node's own semaphore. Its expiry failed every later read, and any failed read of a body became `INVALID_ARGUMENT`.

**Fix.** No read timeout runs during that wait. A header or body that is late or cut off gets 503, or `UNAVAILABLE`; only a malformed one gets 400.

**Tests.** `TestWaitForABusyNodeCountsTowardNoReadTimeout`, `TestIncompleteHTTP1HeaderIsRetryable` and `TestLateBodyIsRetryable`. **Cost.** Two locks per request at a listener with over 1,024 connections.
