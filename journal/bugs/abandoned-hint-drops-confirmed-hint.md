# An abandoned hint made a later one succeed without effect

**Found by** a model that did not write the code, testing the first fix of [concurrent hints](concurrent-hints-time-out.md), of which it is a regression. A hint timed out, and its client sent another. That was confirmed, but the first stayed in effect,
in 29 of 400 tries without a fault (`abandoned-hint-drops-confirmed-hint-json`).

**Cause.** A hint succeeded without a posting if any other had committed since its fence, as if it had come just before. But the other can be the earlier, abandoned one.

**Fix.** Only a hint with the same amount and duration stands for it, or [one with a higher fence](concurrent-hints-time-out.md).

**Test.** `TestAbandonedHintThatCommitsDuringALaterOneIsReplaced`.
