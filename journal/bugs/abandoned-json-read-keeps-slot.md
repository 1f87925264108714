# An abandoned JSON read keeps its call slot

- **Found by** a model that did not write the code, reading the server.
- **Symptom.** A read with `Request-Timeout: 60s` held its slot for that long after its client had gone.
- **Cause.** The fix of [http-499-executed-payment](http-499-executed-payment.md) ignores EOF, which cannot be told from a half-closed connection.
- **Fix.** After EOF, a read with a longer timeout gets the default of 2 s, and then 503.
- **Test.** `TestAbandonedReadReleasesItsSlotBeforeItsTimeout`.
