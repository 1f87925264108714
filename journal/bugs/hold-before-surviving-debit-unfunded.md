# A lost hold stayed unfunded if a surviving debit had taken what its expiry released

- **Found by** the joint restore's random test with freezes and refunds, in 1 of 400 seeds.
- **Symptom.** A hold of 107 had expired, and another region had then spent a part of that. A second restore lost the hold's replay, and summarized the grant that would have justified an advance. The hold stayed `unfunded`.
- **Cause.** A hold [returns its amount](replay-of-one-region-starves-another.md) if its deadline precedes the account's last debit. Only the debits that may be lost counted, and that one had survived.
- **Fix.** Every confirmed debit counts.
- **Test.** `TestHoldThatHasExpiredBeforeASurvivingDebitReturnsItsAmount`.
