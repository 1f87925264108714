# A follow-up selected among crossed holds from an incomplete view

- **Found by** a model that did not write the code, which tested the fix of [matched-capture-needs-store](matched-capture-needs-store.md) before its release.
- **Symptom.** While the store was down, a capture took a voided duplicate, and was finally refused with `hold_closed`, although the earliest hold was open.
- **Cause.** The search used whatever it had found: after a failing or slow read of the archive, from the first owner that answered, and from the part of the history that an added region had.
- **Fix.** The search lists the prefixes that it cannot read, asks their owners, waits for all of them, and takes the earliest. A missing answer gives 503. A refund's search does the same.
- **Time-ordered names.** The filter does not have them, so without a store no region can say that it has no such hold. But each has its open holds in memory, and can say that it has no open one.
  That suffices only if the hold that was found has no earlier copy. So its owner keeps a marker beside the retained hold, which the arrival of an earlier copy removes, and relies on it
  once it has every region's history up to the hold.
- **What failed.** Taking any open hold, as the report suggested, captured the duplicate of a hold that was voided. A marker on duplicates instead would be wrong for the holds that an earlier release has retained.
- **Cost.** A follow-up whose view is incomplete needs the regions that it asks, so it gets 503 if its store is down and one of them is unreachable too. About 20 bytes for each open hold with the option and a time-ordered name, in memory and, from
  version 7, in the image. A restored region sets no marker on new holds, since a replayed one may have a copy. Without a marker, the follow-up gets 503 while another prefix is unreadable in every region.
- **Tests.** `crossed_hold_test.go` in the simulator, and `earliest_copy_test.go`.
