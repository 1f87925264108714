# The console called a short page "the first 1000 refunds"

**Found by** a model that did not write the code, testing the archive. Of 300 archived refunds, the console listed 177, as `The first 1000 refunds`.

**Cause.** Since the fix of [concurrent-statements-livelock](concurrent-statements-livelock.md), a page of archived refunds may end early. The console read one page, and took its token to mean that it was full.

**Fix.** It follows the token until it has 1,000 refunds, and prints the real count.

**Test.** `TestConsoleExplainsPayments/refunds_continue_after_a_short_page`.
