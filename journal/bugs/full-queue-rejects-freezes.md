# An overloaded node rejected freezes

**Found by** a model that did not write the code, overloading a leader with `Execute` streams. Up to a third of another client's freezes got 429.

**Cause.** Only the call queue and the router gave freezes priority. The event loop's inbox and the leader's queue of writes did not.

**Fix.** Both take 512 and 1,024 more freezes beyond their limits; the inbox only a freeze that is sent alone.

**Cost.** That many more requests in each queue.

**Tests.** `TestFullInboxTakesABoundedNumberOfFreezes` and `TestLeaderWithAFullQueueOfWritesTakesAFreeze`.
