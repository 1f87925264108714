# `restore --record` ignored the tombstones and match records of an uncommitted tail

- **Found by** a model that did not write the code, by reading [the fix](restore-keeps-overwritten-sweep.md) that drops such a tail. The simulator reproduced both cases.
- **Symptoms.** The restore dropped a committed match record that the record lacked, and a committed withdrawal before it. And it kept a deposed leader's tombstone and void,
  which ended the hold that the successor had confirmed under that ID.
- **Cause.** `UncommittedWrites` omitted both kinds, since no answer has their timestamp.
- **Fix.** It lists them. A match record that the record lacks keeps its tail, as any other write does. One that the record has may be dropped, since the replay restores it.
  A confirmed hold contradicts a tombstone of its ID, and a dropped void takes its tombstone along. No answer contradicts a write that precedes one whose timestamp is in an answer, since that proves the commit.
  Before, a void that was answered only under another prefix dropped the confirmed writes after it.
- **Ruled out.** A confirmed tombstone was never dropped for funds: its void follows it in the same entry, and keeps the tail.
- **Cost.** One more pass over the tail.
- **Tests.** `TestRestoreKeepsAMatchRecordThatTheRecordLacks`, `TestRestoreDropsAnUncommittedTombstone` and `TestTailIsDroppedOnlyFromAWriteThatAnAnswerContradicts`.
