# `restore --record` kept a deposed leader's attempt that the record contradicts

This covers restore-keeps-overwritten-sweep and restore-keeps-unanswered-attempt. Both extend [overwritten-attempt-takes-effect](overwritten-attempt-takes-effect.md).

- **Found by** a model that did not write the code, restoring a region from the disk of a deposed leader with a complete record.
- **Symptoms.** A sweep whose retry had moved 150 was restored as its uncommitted attempt of 100. An unanswered withdrawal of 70 was kept, so the successor's confirmed one of 100 stayed `unfunded`.
  The simulator then showed the same with an unfreeze, another body, a hold, a capture, an attempt whose retry was answered under another prefix, and a grant that another region spent before the replay.
- **Cause.** The restore compared only the reason of an answer, and only for the same ID.
- **Fix for answered attempts.** The answer's ID and timestamp must be those of the posting too. That distinguishes any two attempts, whatever they differ in. An answer from before the previous restore is compared by its reason only, since a replay has dated its write anew.
- **Fix for unanswered attempts.** The restore sums what the lost confirmed writes need of each share, hold and refundable payment, and compares that with the rebuilt state. It drops the shortest end of a tail that
  reduces a shortfall the most and raises none. It never drops a write that has an answer, that the record lacks, that a lost write names, or whose credit has reached another shard.
- **Rejected.** Dropping every unanswered end before a lost answer loses a committed deposit that has funded a confirmed debit. Comparing the legs' amounts and the lifted freezes would need a rule for every kind of write.
- **Limits.** The sum omits what the record does not show: grants that arrived later, forwarding transfers, and the amounts that holds released. So the restore can drop a committed write that no client has an answer of, whose retry is then decided anew.
  It [keeps an attempt](restore-keeps-attempt-before-deposit.md) if a later one in the same tail seems to fund another lost write. The replay then lists `unfunded`, as before.
- **Cost.** `restore` holds each line's changes in memory, and rebuilds once more for each shard whose tail it drops for funds.
- **Tests.** `TestRestoreDropsAnAttemptThatContradictsTheRecord`, `TestRestoreDropsAnUncommittedGrantThatAConfirmedWriteNeeds`, `TestRestoreDropsAnAttemptWhoseRetryWasAnsweredUnderAnotherPrefix`,
  `TestRestoreKeepsAnUnansweredTailThatFundsAConfirmedWrite` and `TestTailIsDroppedOnlyIfThatFundsALostWriteAndHarmsNone`.
