# The documented change of the feed's partition count repeats changes that the export has

- **Found by** a model that did not write the code, on real processes. A warehouse that changed `N` while its readers were behind summed to 90,000 instead of 60,000.
- **Cause.** A page's `final_time` was that of its position in the arrival log, which could precede the reader's own `start_time`.
- **Fix.** Each shard returns at least `start_time` less a nanosecond, up to its present final time. Without that limit, a start in the future would announce a day as complete. So a reader in another region than the
  export's must still wait until that region has reached the export's time, which the steps now say.
- **Cost.** One comparison per page.
- **Tests.** `TestFinalTimeOfAReaderThatIsBehindReachesItsStart`, with the planted bug `final_time_ignores_start`.
