# Two refused transactions that overlap on one payer keep the borrowed rights

**Open.** Found by a model that did not write the code, on real processes. The fix for [timed-out-transaction-keeps-rights](timed-out-transaction-keeps-rights.md) misses this case.

- **How it shows.** `eu` has all rights of a payer with 1,000. An overdraft in `us` borrows them, and a second one with another ID arrives before the first is refused. Both get `insufficient_funds`, but the rights stay in `us`.
  In a later partition, `eu` refuses a withdrawal of 100 with `rights_unavailable`. If the second starts after the first refusal, the rights return.
- **Cause.** `repayLoan` ends the loan before its grant is applied. The ledger grants only what no reservation or waiting debit needs, which is nothing here.
  The second transaction's loan starts with the borrowed rights in its own region's share, so it returns nothing either.
- **Test.** `TestOverlappingRefusedTransactionsReturnTheirRights`, an expected failure.
