# A restore's advance is unfunded money

- **Found by** a model that read the documents and the journal.
- **Symptom.** A credit survives on one shard, while its debit and the write that funded it are lost on another. Until the replay, every region sees both the credit and the money at its source. The payment then has several entries.
- **Cause.** Shards commit independently, so their surviving copies end at different times.
- **Open.** No fix exists within the promises. The lost funding is unknown: a deposit and a transfer from any account of that shard leave the same survivors. Dropping the credit loses a confirmed write, which may have left the ledger or reached a peer's append-only log. A debit without the advance makes a balance negative. The advance is listed, counted in the audit's inflow, and withdrawn at the replay, and the region grants no rights until it is opened. The entries are several because a credit does not tell its payment's other payees, and history is append-only.
  If the record lacks the funding, the advance outlasts the replay, and is withdrawn from later credits. A confirmed debit that precedes a reconstructed one can then get an advance too. So it could in an open region, until the [late replay was removed](../replay-only-while-closed.md).
  Listing it as `unfunded` instead left [complete records unfunded](replay-unfunded-by-other-regions-repair.md), since its funding may depend on itself.
- **Fixed in part.** `replay` listed neither advance, and exited with 0. It now ends by asking each shard of each replayed region for its debtors, and lists an account as `unpaid_advance` if its debts to those regions exceed its shares in them.
  A shard with debtors first passes a credit round and a barrier with the other replayed regions, so a complete record lists nothing. An advance that the account's unrelated money in those regions covers is repaid from that, and is not listed.
- **Cost.** One more request per shard and region. A shard names at most 10,000 debtors per run, the largest uncovered debts first.
- **Tests.** `TestWriteWhoseFundingTheRecordLacksIsListed` and `TestAdvanceOfTheRestoreIsListedWithoutALineOfItsAccount`. `TestRestoreKeepsTheSumOfAccountsThatOnlyPayEachOther` is expected to fail.
