# No feed listed a hold that had crossed its reversal beside a refused copy

- **Found by** a model that did not write the code, with a void and two copies of its hold within one round trip.
- **Symptom.** The void was confirmed in `eu`, the hold stayed open in `us`, and no feed had a duplicate.
- **Cause.** The feed pairs a hold with a tombstone, and the void posted none if the hold's ID had any record, here the refusal of `eu`'s copy.
- **Fix.** From cluster version 7, a void with `match_any_region` posts the tombstone also beside a refusal or a match record. A lookup still returns that record, and reports the tombstone behind it. So a second void posts none,
  and a hold under another prefix is refused. The checker had the same blind spot, and now requires the duplicate.
- **Cost.** One more posting for such a void.
- **Test.** `TestHoldThatCrossesItsReversalBesideARefusedCopyIsListed`, which catches the planted bug `refusal_prevents_tombstone`.
