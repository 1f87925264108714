# A bulk never completes on a slow link

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** At 20 Mbit/s, an import of 18 MB sent 150 MB and confirmed nothing.
- **Cause.** The client queued 8 MB, took the delay for silence, and sent everything again to the next node over the same link.
- **Fix.** After 128 KiB of attempts are abandoned, their late results close the send window as rejections do, and so does the replacement of that stream. The window then opens as after an overload, which is also what a bulk pays after a node's pause.
- **Test.** `TestLateResultsOfABulkCloseTheWindow`.
