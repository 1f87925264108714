# A repeated request for a reservation waits behind the write that this reservation blocks

- **Found by** a model that did not write the code, in the simulator and then on real processes. After a lost reply, the transaction timed out, and a withdrawal of the same money waited as long.
- **Cause.** Every `RESERVE` waited behind the account's blocked writes, also one whose reservation was stored. A yield releases only those that are answered.
- **Fix.** Such a request is not deferred. The periodic check also resumes a deferred one whose first copy has succeeded since.
- **Cost.** One lookup for each deferred request, every 300 ms.
- **Tests.** `TestRepeatedReservationPassesTheWriteThatItBlocks`, with the planted bug `defer_stored_reservation`.
