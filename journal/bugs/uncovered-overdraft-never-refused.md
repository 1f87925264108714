# An uncovered overdraft gets no outcome while its payer has a stream of deposits and withdrawals

- **Found by** a model that did not write the code, on real processes. It is a regression of the fix for [covered-overdraft-refused](covered-overdraft-refused.md): every retry timed out for 20 s.
- **Cause.** The bound on a payer's balance was its live shares plus all debits of two barriers. Once that turnover exceeded the shortfall, the decider started over forever.
- **Fix.** Only the common instant needs a bound.
  - The decider first fetches a recent mark from each earlier payer, with `GET_HISTORY_MARK`. The instant is that of the last answer.
  - A shard undoes this region's postings from after its credit barrier, which are certainly later. So they count for milliseconds, not for two barriers.
  - For each origin, it adds the fall from the highest prefix, instead of all debits.
  - The bound since the payer's reservation remains, for a refusal whose earlier payers have gained nothing.
- **Rejected.** The report suggested only the highest prefix. That cannot subtract a transfer's credit, which may be confirmed before the debits that precede it. So a stream of transfers would still have blocked the refusal,
  which the planted bug `bound_ignores_recent_mark` tests for.
- **Cost.** One more call within the region for each earlier payer, for the refusal of a remainder only.
- **Open.** [Transfers in another region](remote-transfers-starve-overdraft.md).
- **Test.** `TestUncoveredOverdraftIsRefusedDespiteAHighTurnover`.
