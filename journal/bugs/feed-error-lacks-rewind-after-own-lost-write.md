# After a restore, a client's feed iterator could end without a `rewind`

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** If the restore had lost a write of the client that followed the feed, the error had the cause `token_lost` and no rewind.
- **Cause.** The router checks the token before the cursor, and the server added a rewind only to an error without details.
- **Fix.** If the cursor is from before the restore too, that error also has the rewind. It keeps `rejected_token`, so the client repairs its token, and the rewound call succeeds. That covers JSON clients too.
- **Tests.** `TestRewindIsTheEarlierOfTheFinalTimeAndTheRestoresSince`, and the step "rewind" of the conformance suite's `TestFaults`.
- **Cost.** None.
