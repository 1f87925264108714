# k11-capture-after-void-of-expired-hold

**Found by** a model that did not write the code, reading the documents.

**Symptom.** A void of an expired hold was refused with `hold_expired` unless it had `allow_missing`, and a later capture with `allow_excess` then paid. So it did after a void of an exhausted hold.

**Cause.** Only `allow_missing` selected the case that ends a hold with nothing left.

**Fix.** From cluster version 5, every void of a hold that has not ended is confirmed, releases what is left, and ends it. Keeping the refusal and ending the hold anyway was rejected, since a refusal changes nothing.

**Cost.** A void no longer gets `hold_expired`, and such a hold reads as `voided`. The simulator's checker, which also sees older versions, accepts both answers. The ledger's model and the independent check require the new one.

**Test.** `TestPlainVoidEndsAnExpiredOrExhaustedHold`.
