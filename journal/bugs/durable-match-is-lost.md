# `two_regions` did not wait for the match record

- **Found by** the author of the [match records](matched-capture-retry-pays-twice.md), from the code, before their release.
- **Symptom.** A cut-off region confirmed a repeat with `two_regions` at once, since two regions had the write that it repeats. If the region was then lost without a replay, the retry was matched anew, possibly to another crossed copy.
- **Cause.** The answer waited for the coverage of the write alone.
- **Fix.** The leader notes each match record that such a request follows, and waits for its coverage after that of the write. Each region of a chain waits for the records that it has followed.
- **Cost.** The first answer to a repeat with `two_regions` takes a round trip, and is `not_replicated` in a cut-off region, like that to a new write. 24 bytes in each operation of a leader.
- **Test.** `TestDurableRepeatWaitsForItsMatchRecord`.
