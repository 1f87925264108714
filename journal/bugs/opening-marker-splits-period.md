# A restored region's last cut could split another region's summarized period

- **Found by** a model that read the restore of several regions, and reproduced with constructed streams.
- **Symptom.** The rebuilt region ended at a cut inside a summarized period of a third region, which has only a part of that period's transfers.
- **Cause.** A repair that needs an opening in another region merges that region's next marker into the last cut. The rebuild looked for split periods only before that.
- **Fix.** Whenever the last cut is extended, it also advances to the floors of the regions whose periods it did not cover, on any shard.
- **Test.** `TestMarkerAfterAnOpeningLeavesNoPeriodSplit`.
