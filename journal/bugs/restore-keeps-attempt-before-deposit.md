# A restore keeps an unanswered attempt if a later one seems to fund a lost write

This bug is open.

- **Found by** the author of [the fix](restore-keeps-overwritten-sweep.md) for unanswered attempts. The simulator reproduces it.
- **Symptom.** A deposed leader's disk has a withdrawal, and then a deposit on another account. Neither was committed. The successor has confirmed a debit of each account, the second from money that a void has released.
  The restore keeps both attempts, so the replay lists the first account's debit as `unfunded`.
- **Cause.** The sum of what the lost writes need omits what the record does not show, such as the amount that a void releases. So the deposit seems needed, and a tail is dropped only from its end.
- **Possible fix.** Replay the lost writes on both candidate states instead of summing them. Not tried.
- **Test.** `TestRestoreDropsAnAttemptBeforeADepositThatSeemsToFundALostWrite`, an expected failure.
