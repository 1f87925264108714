# An account that was opened frozen is spendable after a restore

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** A copy of a stream ended between an opening and its freeze. The replay skipped the opening, and the account stayed unfrozen.
- **Cause.** The rebuild completed only debits and credits.
- **Fix.** If a stream ends with an opening or its completion, the rebuild posts the missing freeze and rights regions, byte for byte as they were. The other writes with several records need nothing: a debit's credits are repaired, an unused advance is repaid, and the replay repeats a write whose expiry or void survived alone.
- **Test.** `TestCopyThatEndsInsideAFrozenOpeningKeepsTheFreeze`, `TestCopyThatEndsInsideTheCompletionOfAnOpeningKeepsItsFreezeAndRegions`.
