# A funded chain of remainders was refused

**Found by** a model that did not write the code. A [transaction](../transactions.md) took up to 100 from an account with 10, the remainder up to 50 from a second whose rights were in another region, and the rest from a third with 45.
It was refused with `insufficient_funds` in 15 of 60 tries without a fault.

**Cause.** The first payer yielded while the second was borrowing. The second then had a reservation, but no amounts yet, and the third was asked for the second's whole target of 90.

**Fix.** A payer is asked only once all payers before it in its chain are reserved. All 60 tries were then confirmed.

**Test.** `TestDeciderRequestsNoRemainderBehindAPayerThatHasYielded`, with the planted bug `remainder_skips_yielded_payer`.
