# The retry of a transaction, and a refund to its later payer, need a shard that is down

Also refund-needs-first-payer-shard.

- **Found by** a model that did not write the code, on real processes. Both timed out during the outage, although a transfer's retry and refund did not.
- **Cause.** A retry that was answered from the history lost its payees' keys, and an unknown key counts as watched. The lookup of a later payer's part always asked the first payer's shard for the credits.
- **Fix.** A retry takes the keys from the payee table. The lookup skips that call once a cut covers the part, since the credits are then committed.
- **Left.** `GetPayment` still waits for a credit that a shard without a leader has not committed. It is also the lookup of a refund, which must follow that credit.
- **Tests.** `TestRetryOfATransactionNeedsNoShardOfAPayee` and `TestRefundToALaterPayerNeedsNoShardOfTheFirst`, with the planted bugs `retry_awaits_every_credit` and `lookup_always_asks_decider`.
