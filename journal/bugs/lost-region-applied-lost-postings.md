# A lost region cannot be restored if it has applied lost postings of another (open)

- **Found by** the simulator, losing two regions while the others caught up (3 of 35 seeds). The manual had it as a limit.
- **Symptom.** `restore` fails, and so does `--fence` of that region. It said `ledger invariant broken`, and now names both regions and times.
- **Cause.** A survivor stores each region's stream as it arrives, before it can apply it. So it may have a cut of one lost region without the postings of the other that the cut covers.
- **Open.** Those records cannot be dropped, since the survivor's log is append-only. They may have spent a lost grant, or name an account by the key of a lost opening. Keeping them needs repairs
  across regions, which were not built.
- **Test.** `TestRegionThatHasAppliedLostPostingsOfAnotherIsRestored`, which is expected to fail.
