# Two lost regions cannot be restored if the first has a summarized period

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** Every form of `restore` failed with an inflow to an account "whose opening is in no source", although the peer had it.
- **Cause.** The replacement for the first region was built before the second one's stream was gathered.
- **Fix.** All streams are gathered up to their first gap before any replacement. The openings beyond another lost region's gap are read from the peer, since two such regions can depend on each other.
- **Test.** `TestTwoRegionsAreRestoredIfASummaryNamesAnAccountOfTheOther`.
