# k01-accept-unreplayed-pays-twice, summarized-payment-refund-refused

**Found by** the project's documents (the first), and a model that did not write the code, testing restores (the second).

**Symptom.** After `open --accept-unreplayed`, the retry of a summarized payment paid again if its ID was plain, a UUIDv4, a UUIDv7 of 2015 or one without hyphens. Its refund got a final
`payment_not_found`, a capture of a summarized hold `hold_not_found`, and a lookup 404.

**Cause.** A net change has no IDs. The shard rejected an unknown ID only if it was provably old, and took every other for new.

**Fix.** While a shard has unreplayed payments, its leader rejects every unknown ID that is not provably new, with an unknown outcome. Only a time-ordered ID from between the restore and
a minute from now is. The upper bound is needed since almost any 26 letters and digits are a ULID of the far future. The leader also rejects a follow-up of a hold that is missing,
released, or not ended and older than the period's end, and denies no lookup. Another region asks the owner before it denies a hold. The count only falls, so the check is not repeated at
apply. `open --accept-unreplayed` needs cluster version 5, so that no older leader is left.

| Option | Outcome |
| --- | --- |
| Reject only on accounts with a summary | Rejected: payments that net to zero leave none. |
| Send hashes of the IDs in the net change | Rejected: about 58 MB per peer after ten minutes at 12,000 payments/s, by the design review's estimate. |
| Read the time of a UUIDv7 without hyphens | Rejected: one in 16 hexadecimal hashes has that form. |

**Cost.** Such a shard takes no payment with a plain ID, deposits included. That lasts for good if a summarized payment has no answer in any record. Every write tests the count once.

**What remains.** A summarized ID whose client's clock was ahead of the time of the restore counts as new, once the leader's clock is within a minute of it. Nothing that survives bounds the times in the IDs.
`TestSummarizedIDFromAFastClockIsNotTakenForNew` is expected to fail.

**Test.** `TestUnreplayedPaymentsAreNeitherRepeatedNorDenied` (simulator). The second script retried every 503 until it gave up, so it was rerun as a copy that stops at this unknown outcome.
