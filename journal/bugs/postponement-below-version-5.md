# Postponing a posting is not gated on cluster version 5 (no bug)

- **Found by** a model that reviewed the fix of [two-regions-spend-summarized-grant](two-regions-spend-summarized-grant.md). At every version, a posting waits within its cut for the opening of its account, and a share may be negative inside a summarized period.
- **What `d572b19` does.** It fails at exactly those postings with `ledger invariant broken`, and its node stops without a change. Run on that release, the test below fails in this way. So it never has a state
  after such an entry that could differ, and every entry that it does apply takes the unchanged path. From a snapshot it derives the same state, since the opening precedes the posting in the arrivals, or it stops at the negative share.
- **Why there is no gate.** The entry is committed, and precedes the command that raises the shard's version. With a gate, the new release would stop there too, for good.
- **Audit.** The ledger and rebuild tests of `d572b19` ran on both ledgers at version 4, with a fingerprint before and after each entry. All 313,402 entries gave the same state and results. For that, the new
  ledger left other regions' payments out of a segment's filter, as the old one does. That count is part of the committed entry, so replicas agree on it either way. Reading the changes to the ledger, Raft, replication, links,
  cuts, credits and witnesses found no other change of replicated state below version 5.
- **Tests.** `TestVersion4PostponesAPostingOnlyUntilAnOpeningInItsCut`, and `TestReleasedEntriesGiveTheReleasedFingerprints`, whose entries and fingerprints come from `d572b19`.
