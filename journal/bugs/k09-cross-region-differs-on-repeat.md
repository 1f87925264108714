# `cross_region` differed on a late repeat

**Found** in the journal, and reproduced by a model that did not write the code. A debit that had borrowed reported `cross_region` for two minutes, and then no longer.

**Cause.** The flag came from a volatile set of recent writes.

**Fix.** From cluster version 5, the posting stores it. The byte of flags was full, so a posting with a payment name uses the bit that marks a frozen opening.
A first version told the two apart by kind, but the completion of an opening is a deposit with that bit.

**Cost.** One byte, and the slower decoder, for a payment that waited. Older postings have no flag. A request to a region that does not own the ID always reports it.

**Test.** `TestCrossRegionIsTheSameOnALateRepeat`.
