# Acknowledged credits were kept for as long as a region had no cuts

**Found by** a model that did not write the code, pausing one shard under load. The healthy shards' checkpoints grew to hundreds of megabytes.

**Cause.** A credit stream was trimmed only together with a cut.

**Fix.** A leader also trims once 256 KiB are acknowledged. That costs one small command.

**Test.** `TestCreditsAreTrimmedWithoutCuts`.
