# A record without the raise of a hold left an unpaid advance

- **Found by** a model that did not write the code, testing the [repair of temporary debits](replay-in-partition-starves-hold.md).
- **Symptom.** A transfer of 50 got an advance, but the capture that returned the money stayed `unfunded`, since the record lacked the raise of its hold.
- **Cause.** The command counted the credit of a capture that could not be applied.
- **Fix.** It counts no capture of a hold whose captures without `allow_excess` exceed its recorded total.
- **Test.** `TestCaptureAboveTheRecordedTotalOfItsHoldReturnsNothing`.
