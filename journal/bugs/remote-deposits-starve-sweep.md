# A leg with up_to gets no outcome while another region deposits to its payer and withdraws from it

**Open.** Found by a model that did not write the code, on real processes. The release `7594b97d` answers, usually within a second.

- **How it shows.** A payer has 1,000. In `eu`, it takes 10 to 90 deposits of 100 per second, and pays each out at once. A sweep or an uncovered overdraft in `us` times out at every retry for 8 s or more. The decider never starts over.
- **Cause**, from reading the code. Since the fix for [up-to-moves-less-than-any-balance](up-to-moves-less-than-any-balance.md), `lowerAmount` lowers a reservation only to the highest balance during a barrier, here 1,100.
  To get below that, it needs a barrier without a debit. `claimRights` defers only the debits of its own region, and the other region spends each deposit before a request for rights arrives.
  So the leg ends only if such a request arrives between a deposit and its withdrawal.
- **Test.** `TestSweepEndsDuringAStreamOfRemoteDepositsAndWithdrawals`, an expected failure.
