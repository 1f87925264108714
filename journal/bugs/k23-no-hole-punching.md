# Without hole punching, archived history is never freed (open)

**Found** by reading the code, and reproduced with a file system that refuses the call. The logs keep their size, as without an archive.

**Cause.** A replica deletes history by punching a hole in each log, and ignores a refusal.

**Not fixed.** It needs logs of several files, or a copy of each log's suffix that replaces the file while it grows. The [disk forecast](no-disk-forecast-with-archive.md) now reports the growth.

**Test.** `TestDeletedPrefixIsFreedWithoutHolePunching` is expected to fail.
