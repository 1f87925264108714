# Merged postponements delayed the expiry of an ordinary hold

- **Found by** a model that did not write the code, testing earlier leads. d572b19 has it too.
- **Symptom.** A region restarted nine times without agreed time, and made a long hold each time. A hold from between two restarts stayed `open` past its `hold_deadline`, and its late capture was confirmed.
- **Cause.** Above 8 postponements, `addPostponement` merges two ranges of offsets, which then include the holds between them.
- **Failed attempts.** With a bound of 16, the test failed at the 17th restart instead. Giving the merged range no delay passed it, but by the code that expires the postponed holds early by the downtime, which refuses captures that are in time.
- **Fix.** From cluster version 6, postponements are never merged. Each takes the start of a leader's process without an agreed time, is about 30 bytes, and ends with the last timeout of its holds, so the
  state needs no other bound. A hold's postponement is found by bisection. The search for due holds, which made one pass per postponement, now makes one in all, and moves the postponed holds that it meets to a second tree.
- **Also fixed.** A restore postponed one range from the first to the last hold without an agreed date, and so the ordinary holds between them. It now makes one range for each run of such holds.
- **Tests.** `TestHoldBetweenTwoPostponementsExpiresOnTime`, with up to 100 restarts, and `TestRestorePostponesNoHoldBetweenTwoLaggingOnes`.
