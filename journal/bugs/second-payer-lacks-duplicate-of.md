# Only the first payer of a duplicate transaction had `duplicate_of`

- **Found by** a model that did not write the code, in the console.
- **Cause.** The search for copies skipped every part that another account's write had issued, since the feed lists one duplicate per transaction.
- **Fix.** Only the feed skips them. A lookup and a statement compare a part with the earlier parts on the same account.
- **Cost.** One index lookup per region for each such part that a read describes.
- **Test.** `TestEveryPayerOfADuplicateTransactionHasDuplicateOf`.
