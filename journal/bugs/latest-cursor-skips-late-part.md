# A reader that starts at latest skips a transaction that is confirmed after its start

- **Found by** a model that did not write the code, as a lead. It showed in the simulator, with a decider whose commits take 40 ms.
- **Cause.** The feed [lists a late part](feed-misorders-transaction-part.md) before the first later posting of its account. The leader waited for the parts that can precede its present postings, but then returned the end of its
  log. That had postings from during the wait, whose late parts were not even decided.
- **Fix.** The cursor is the end of the log from before that wait. Every part that the feed lists before it has then arrived before the answer. So a reader still skips a late part that precedes a change before its start, but only
  a committed one, like any other write before `latest`.
- **Cost.** None. The reader may get changes from while its first request waited.
- **Test.** `TestFeedFromLatestHasEveryPartThatIsCommittedAfterItsStart`, with the planted bug `latest_passes_pending_part`.
