# A bulk never completes on a slow link

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** At 20 Mbit/s, an import of 18 MB sent 150 MB and confirmed nothing.
- **Cause.** The client queued 8 MB, took the delay for silence, and sent everything again to the next node over the same link.
- **Fix.** After 128 KiB of attempts are abandoned, their late results close the send window as rejections do, and so does the replacement of that stream. The window then opens as after an overload, which is also what a bulk pays after a node's pause. That sufficed at 10 Mbit/s but not at 5, as a model that did not write the fix found (`import-livelock-slower-link`), since the first 8 MB still leave at once. So `import` also starts with 64 rows in flight, and adapts that to a queueing delay of 250 ms. An application that submits megabytes at once over such a link must pace itself likewise.
- **Test.** `TestWindowFollowsTheCapacityOfALink` and `TestLateResultsOfABulkCloseTheWindow`.
