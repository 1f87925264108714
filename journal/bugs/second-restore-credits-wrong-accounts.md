# A second restore extends the stream of a fenced region from an earlier backup

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** Two scripts: `restore us --fence sa`, and later the same with a backup of `us` from before the loss.
  - `second-restore-credits-wrong-accounts`: the deposits of `sa` landed on other accounts, whose keys the replay had assigned in another order.
  - `second-restore-extends-fenced-region`: the restored nodes exited.
- **Cause.** The fence was checked only for the rebuilt regions, but every source extended the streams of all origins.
- **Fix.** A source from before the fence of an origin adds only what the fence kept of its streams. The first version of that limit stopped before the floor's marker, which the other regions' cuts need.
  That fix missed `salvaged-disk-extends-fenced-region`, which a model found when it attacked it: a disk that is salvaged with its own `cluster.json` named only its own region's restore. The archive's configuration now dates the other origins.
- **Test.** `TestSourceFromBeforeAFenceDoesNotExtendTheFencedStream`, `TestConfigurationOfASalvageDatesItsCopiesOfOtherOrigins`.
