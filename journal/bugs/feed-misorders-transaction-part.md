# The feed lists a later payer's part after that account's later writes

- **Found by** a model that did not write the code, on real processes. After a transaction's confirmation, a withdrawal from its second payer came first in the feed in half of 200 pairs.
- **Cause.** A part has the timestamp of its decision, but reaches a later payer's shard through the credit stream. The feed was the order of arrival. Parts from different deciders overtake each other too.
- **Fix.** From version 7, the feed moves a late part forward, and no write waits.
  - A posting that arrives during a reservation on its account stores the highest earlier timestamp on that account, as `PreviousTimestamp`. A part is **late** if that exceeds its own.
  - The other such postings divide time into intervals, from their `PreviousTimestamp` to their timestamp. The feed lists a late part just before the posting whose interval has it, and skips its own arrival.
  - It finds those parts by reading ahead in the region's stream, up to the first marker that covers the posting. If the stream ends first and the reservation is still open, the page ends there.
    The leader first waits for a cut, so that this hides no write from before the request.
  - The order is a function of the history, so every replica, partition and page size gives the same. If a restore has summarized the earlier posting, the part keeps its own position.
- **What failed.** Answering only once all parts are committed was built first, and passed the report's script. It leaves concurrent writes out of order. In the model of
  [transactions](../transactions.md#latency) with one client, all writes on time fell from 1.000 to 0.933, where transactions are 9% of them.
- **Rejected**, and not built. Delaying writes during a reservation serializes a busy payer, and makes its deposits depend on another shard.
- **Cost.** A posting with the field is 11 or 12 bytes longer, and a part that is in order and leaves no reservation has none. A page waits for one cut if such a posting is newer than the last one, and reads that part of
  the stream twice. A reader that started at `latest` could [skip a late part](latest-cursor-skips-late-part.md).
- **Checker.** Every simulated feed of a cluster without a restore must have its region's writes on each account in the order of their times.
- **Tests.** `TestFeedHasThePartsOfABusyPayerInOrder`, `TestFeedHasAWriteThatFollowsAnOpenReservation`, and the planted bugs `feed_lists_parts_at_their_arrival`, `feed_passes_pending_part` and `feed_ends_before_confirmed_write`.
