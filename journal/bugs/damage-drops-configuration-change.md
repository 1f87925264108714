# A node that found damage never spread a configuration change

**Found by** the simulator, in seed 4106 of about 3,000 that ran. It was not reproduced on real processes, since it needs both events in one turn of the event loop.

**Symptom.** A node accepted a change of tokens in the turn in which it read a damaged block. No other node ever learnt of the change from it.

**Cause.** A failed read sets the host's error until the end of its turn, and the host merges no configuration meanwhile. It still recorded the configuration as merged, so it ignored the repetition at every
later tick. A membership that the coordinator had committed was dropped in the same way.

**Fix.** The host records neither while its error is set. The simulator now repeats the configuration at every tick, as a real node does. With only that, the seed still failed.

**Test.** `TestRevocationInATurnThatFindsDamageReachesEveryNode`.
