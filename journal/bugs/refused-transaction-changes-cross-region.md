# The repeats of a refused transaction have another cross_region than its first answer

- **Found by** a model that did not write the code, on real processes: the first payer had to borrow, and another one was frozen.
- **Cause.** The first payer's reservation had marked the ID as deferred, so the decision was stored with `cross_region`. The answer did not use the stored flag.
- **Fix.** A decision counts only the answers that its attempt has used, and the answer has the stored flag.
- **Tests.** `TestEveryAnswerOfARefusedTransactionHasOneCrossRegion`, with the planted bug `decision_counts_unused_borrow`.
