# Covered debits starved while the lender had excess debits

**Found by** a model that did not write the code, testing the lending of [idle rights](overdrawn-account-never-refuses.md), of which it is a regression. With a round trip of 340 ms, us got five debits above
a balance of 100,000,000 per second. eu's debits of 300 then waited for up to 17 s.

**Cause.** The excess debits made the account count as overdrawn, so eu asked only for idle rights. The lender took those from its activity log, where an incoming grant sets the share to 0. So it had none while any debit
waited there, even one that could never be paid.

**Fix.** The part of the share above the sum of the waiting debits that can be paid is always idle.

**Cost.** One pass over the waiting debits per such request. `TestOverdrawnAccountDecidesDebitsOfMixedAmounts` has as many timeouts as before.

**Test.** `TestExcessDebitsOfTheLenderStarveNoCoveredDebit`.
