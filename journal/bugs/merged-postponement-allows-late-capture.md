# Open: merged postponements delay the expiry of an ordinary hold

- **Found by** a model that did not write the code, testing earlier leads. d572b19 has it too.
- **Symptom.** A region restarted nine times without agreed time, and made a long hold each time. A hold from between two restarts stayed `open` past its `hold_deadline`, and its late capture was confirmed.
- **Cause.** Above 8 postponements, `addPostponement` merges two ranges of offsets, which then include the holds between them.
- **Failed attempts.** With a bound of 16, the test failed at the 17th restart instead. Giving the merged range no delay passed it, but by the code that expires the postponed holds early by the downtime, which refuses captures that are in time.
- **Not tried.** Keeping all postponements, or exempting the holds with an agreed date. Both change how committed entries apply, so they need cluster version 5, and the first has no bound on the state or on the search for due holds.
- **Test.** `TestHoldBetweenTwoPostponementsExpiresOnTime` passes with 8 restarts, and expects a failure with 9.
