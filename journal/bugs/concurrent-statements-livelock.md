# Concurrent statements of archived history never ended

- **Found by** a model that did not write the code, testing the archive, with no fault.
- **Symptom.** Sixteen `account statement` of 1,200 archived entries each all failed after 120 s, with 58,000 reads of a store with 50 ms latency. One at a time, they took 35 s together.
- **Cause.** A page that exceeded an attempt's 2 s was dropped, and the retries evicted each other's data from the cache. The fix of [entries-page-livelock](entries-page-livelock.md) had left statements out.
- **Fix.** A page that has missed the cache ends after half its timeout, once its balances are complete, with the entries that no unread range can precede. The sixteen now take 5 to 7 s.
  `ListRefunds` had the same defect. Its pages end early from cluster version 5, since an earlier router takes a shard's short page for the last.
- **Cost.** A page of archived entries or refunds may be short although more follow.
- **Tests.** `TestPageOfAStatementEndsBeforeItsTimeout`, `TestPageOfRefundsEndsBeforeItsTimeoutFromVersion5` and `TestRefundListingContinuesAfterAPageThatEndedEarly`.
