# No feed listed the duplicate of a summarized transaction

**Found by** the [independent check](../independent-check.md), which destroyed a region during its backfill. Of 30 summarized transactions with `match_any_region` that had crossed a copy in another region,
none got a `duplicate` change after the replay. So each paid twice, and nothing told the consumer that undoes duplicates. All 101 such deposits, withdrawals and transfers got theirs.

**Cause.** A replayed transaction is recorded through the reservation of each payer, whose request lacked the option. The feed takes only postings with it for copies.

**Fix.** The reservations of a replay carry the option, with the prefix fixed.

**Test.** `TestReplayOfASummarizedTransactionListsItsDuplicate` fails without the fix.
