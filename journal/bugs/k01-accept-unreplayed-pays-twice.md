# k01-accept-unreplayed-pays-twice, summarized-payment-refund-refused

**Found by** the project's documents (the first), and a model that did not write the code, testing restores (the second).

**Symptom.** After `open --accept-unreplayed`, the retry of a summarized payment paid again if its ID was plain, a UUIDv4, a UUIDv7 of 2015 or one without hyphens. Its refund got a final
`payment_not_found`, a capture of a summarized hold `hold_not_found`, and a lookup 404.

**Cause.** A net change had no IDs. The shard rejected an unknown ID only if it was provably old, and took every other for new.

**First fix.** While a shard has unreplayed payments, its leader rejects every unknown ID that is not provably new, with an unknown outcome. It also rejects a follow-up of a hold that is missing,
released, or possibly changed in the period, and denies no lookup. Another region asks the owner before it denies a hold. The unreplayed set only shrinks, so the check is not repeated at apply.
That fix took a time-ordered ID from after the restore for new, which a client's fast clock defeats. It also exempted a region that an earlier release had opened.

**Second fix.** At cluster version 5, a net change carries a **name digest** of its writes, refusals included, and of the holds and payments that they follow. The restore stores it in the summary,
and each replay removes its write. The digest proves a name absent in two ways, and neither reads a clock:

- It has the highest time in any name, and apart from that the range of the times that are over an hour ahead, since almost any 26 letters and digits are a ULID of the far future.
- It has a count and a sum of hashes in each of 128 buckets. An empty bucket holds no name, and one with a count of 1 identifies its name. So once few writes are unreplayed, nearly every plain ID is provably new.

A gap that is too small for the buckets keeps only the times, or nothing. The digest is also missing if an earlier release has summed a part of the range, or if the range includes an earlier summary.
Nothing is then provable about a client's IDs, and the shard admits only those that end with the ID of the region's last restore, which no earlier client could know.

A region that an earlier release has opened is restricted from cluster version 5, and so is one with a summary of `72d9fb2`, whose payments were never counted. `cluster upgrade` stops before
that, unless it gets `--accept-unreplayed`. Below version 5 the rule of the earlier release stays, since any leader may run it.

| Option | Outcome |
| --- | --- |
| Reject only on accounts with a summary | Rejected: payments that net to zero leave none. |
| Send hashes of all IDs in the net change | Rejected: about 58 MB per peer after ten minutes at 12,000 payments/s, by the design review's estimate. |
| Never execute an ID whose time is ahead | Rejected: a region whose clock lags would reject deposits, and a hash with the form of a ULID would fail in every cluster. |
| Trust the clients' clocks where the digest is missing | Rejected: that is the bug. |
| Read the time of a UUIDv7 without hyphens | Rejected: one in 16 hexadecimal hashes has that form. |

**Cost.** Summing a posting hashes one or two names, and a net change grows by up to about 1.5 KiB. A small gap needs the dense layout more often. While hundreds of writes are unreplayed, a shard
takes hardly any plain ID. Without a digest it takes only IDs with the suffix, the SDK's excluded, until the replay is complete. A retry that an earlier release has already executed again keeps its first
execution unreplayed, until the operator records that under another ID.

**Tests.** In the simulator, `TestUnreplayedPaymentsAreNeitherRepeatedNorDenied`, `TestRestrictedShardRejectsOnlyTheUnreplayedIDs` and `TestSummaryOfAnEarlierVersionAdmitsOnlyTheSuffixOfTheRestore`, which expects a failure for the rejected new IDs.
Also `TestSummarizedIDFromAFastClockIsNotTakenForNew` and `TestRelayedNetChangeHasTheNameDigestOfItsRange`. The second script retried every 503 until it gave up, so it was rerun as a copy that stops at this unknown outcome.
