# An advance stayed unpaid after a complete replay, and its money was spent twice

- **Found by** a model that did not write the code, testing the fix of [lost-region-applied-lost-postings](lost-region-applied-lost-postings.md), before which these restores failed. It also found the case of three regions, `lost-grant-charged-to-wrong-region`.
- **Symptom.** One region had paid 900 of an account's 1000 with another's rights. Both were lost, and only the credit survived. After the restore, the replay and `open`, the account had 1000 again, and could withdraw them.
- **Cause.** The advance stood for a lost grant, which no client's record has. So the money stayed in the granting region's share, while the ledger repays an advance only from the local one. With three lost regions, the restore also charged
  a lost grant to the first of them, whatever its share.
- **Fix.** A shard's leader borrows what its accounts owe. If another region has unpaid advances, `open` first sets the state `repaying`, in which a region is still closed, but lends for that purpose. It opens the region once each
  debtor's leader has passed a barrier, and sees no share of a debtor there. A lost grant is charged to the region with the largest share.
- **Rejected.** Borrowing during the replay. A lost transfer may need the rights for a moment, and bring them back with a later one, so the replay would stay `unfunded`. The restore's own grants had that defect, and now count as
  reconstructed debits, for which a replay gets an advance. Each stores the timestamp of its spending, so a later rebuild knows it too.
- **Regression.** `open-skips-unreachable-debtor`: the first fix skipped a debtor that was open and did not answer, so the money was spent twice after all. `open` now waits for that too.
  `grant-in-net-change-repays-nothing`: only a posting triggered a repayment, so a grant that arrived in a net change could be spent until its backfill. From cluster version 5, a net change triggers it too.
- **Cost.** `open` waits for the shards of every other region that was ever restored, unless it is fenced. A region that opens while another is fenced can still spend the money of that one's lost debits, whose advance is then repaid from later credits.
- **Tests.** `TestAdvanceIsRepaidFromTheShareOfAnotherRegion`, `TestGrantInANetChangeRepaysAnAdvance`, `TestOpeningWaitsForAnOpenRestoredRegionThatDoesNotAnswer` and `TestReplayedDebitMayUseTheRightsOfARestoredGrant`.
