# After a second restore, a replay misdated an unanswered follow-up

- **Found by** a model that did not write the code, testing the replay of holds. The lookup of unanswered writes had caused it.
- **Symptom.** With a complete record, an unanswered raise outranked the later, confirmed adjustment, so a hold of 300 paid 2000. Another open hold was closed.
- **Cause.** The lookup returned the write's token component as its timestamp. After a restore of the region, that is shifted by years.
- **Fix.** It returns the write's own timestamp, as every other answer does. No other answer reads the component as a time.
- **Test.** `TestLookupOfAnUnansweredWriteReturnsItsTimestampWithoutTheTokenShift`.
