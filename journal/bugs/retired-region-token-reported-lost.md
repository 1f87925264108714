# A restore of all regions reported the tokens of an earlier retired region as lost

- **Found by** a model that did not write the code, reading with such a token after the runbook's restore.
- **Symptom.** `token_lost` with an empty replacement, although the write had survived.
- **Cause.** A region without a lost period was taken for one that was added after the backup. One that had retired before it has none either.
- **Fix.** A position of such a region is valid up to its final timestamp, if that precedes the restore. It has no cost.
- **Test.** `TestTokenOfARegionThatRetiredBeforeTheBackupStaysValid`.
