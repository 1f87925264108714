# A transaction debits an account after its freeze was answered

- **Found by** the model that wrote [transactions](../transactions.md), as a limit. A model that did not write the code showed it in the simulator: a read after the freeze's reply had 90, and a later one 80.
- **Cause.** Only the reservation checks for a freeze. The part that follows it cannot fail, since the decision is another shard's.
- **Open.** The reply could wait for the reservations of its own region. But another region counts as `applied` by its marker, which says nothing about reservations. A fix needs a flag in the marker, which is a stored format,
  or a status from after the cut, which would delay every freeze by up to 100 ms. The capture of an earlier hold also lowers a frozen balance, but a read shows that hold.
- **Test.** `TestBalanceOfAFrozenPayerStaysDuringATransaction`.
