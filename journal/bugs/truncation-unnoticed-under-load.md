# A truncated history log was not noticed during appends

**Found by** a model that did not write the code, testing disks.

**Symptom.** At 15,000 payments/s, a truncation went unnoticed for up to a minute, until the scrub came to the file.

**Cause.** The check of each second compares the size. The next append came first, and gave the file its full size again, with a hole.

**Fix.** Every write first compares the size with the end of the previous one, and the node fetches the missing range. That costs one `fstat` per write of history, off the event loop.
A truncation between those two system calls is still left to the scrub.

**Tests.** `TestTruncationIsRepairedDuringAppends`, `TestWriteReportsTruncationThatItHides`.
