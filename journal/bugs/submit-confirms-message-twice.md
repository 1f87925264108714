# `Submit` confirmed one message twice, and paid once

- **Found by** a model that did not write the code, which listed one message twice in a call.
- **Cause.** The first element's minted ID is written into the message, so the second was its retry.
- **Fix.** A later element with an ID that the same call has minted fails with `ErrInvalid`. An ID that the caller has set, or that an earlier call has minted, remains a retry: resubmitting after an unknown outcome must not pay twice.
- **Cost.** One pass over the call's operations, and two maps if an operation with an ID follows one without.
- **Test.** `TestSubmitRejectsAMessageThatIsListedTwice`.
