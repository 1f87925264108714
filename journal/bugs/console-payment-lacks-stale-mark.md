# The console never marked a payment that it had read early in a partition

**Found by** CI, in which `TestDevConsoleReadsInTheSelectedRegion` failed once.

**Cause.** The warning came from the last report at the time of the lookup. That report is up to a second old, and shows a partition only once a node has noticed it. Nothing updated the message.

**Fix.** Each report adds the warning to a shown result that has none. It stays after the heal, since the result is not read again.

**Test.** `TestConsoleMarksAShownPaymentOnceItsRegionLags`.
