# An audit at a cut-off and a replay fetch the same archived pages again and again

- **Found by** the simulator: seed 627 at commit cc3270a, in which four shards share an archive cache of 433 KB.
- **Symptom.** An audit at an early cut-off timed out at every retry for 30 s. It advanced by only 600 postings a second. With that fixed, a replica that had lost its files did not recover within 30 s.
- **Cause.** A scan of the arrivals reads one page of each origin's stream at a time. Its working set kept only the pages that the last attempt had missed, so
  the scans of the other shards evicted the rest, and almost every batch of 32 postings waited for the store.
- **Fix.** The working sets of the rewind and of the replay also keep the pages that their recent attempts have used. Keeping the scan's windows instead was rejected: those may hold staged records, whereas archived pages never change.
- **Cost.** Up to 1 MiB for each unfinished rewind or replay.
- **Tests.** `TestAuditAtACutOffDoesNotRefetchEvictedPages` and `TestReplayDoesNotRefetchEvictedPages`.
