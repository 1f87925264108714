# While a region is fenced, a replay forwards the money of a confirmed debit (fixed)

**Found by** a model that did not write the code, on real processes. An account got forwarded money, withdrew a part, and was closed. After a restore with `--fence`, the withdrawal stayed `unfunded`, and the successor had its money.

**Cause.** A debit gets no advance while a region is fenced, and the plan covered only advances and holds.

**Fix.** While a region is fenced, the plan also covers the unfunded debits, which the replay then sends again. It costs no further request in the plan. If the debit's money is in fact in the fenced region's lost writes, the plan can take it
from a closed predecessor, as for any credit that the record lacks.

**Test.** `TestReplayKeepsTheMoneyOfADebitWhileARegionIsFenced`.
