# A replay fails on an unanswered hold or follow-up that has survived

- **Found by** a model that recorded clients of real processes through restores, a retirement and an addition, and dropped 15% of their answers.
- **Cause.** The replay looks such a write up, and continues with the ledger's answer. That had no ID, which a write with `match_any_region` needs, so the command failed before its first write.
  And if a retired region had decided the write, the answer's timestamp assigned it to that region, for which the command has no client, so it panicked.
- **Fix.** The answer gets the ID of the lookup. A retired region's write is listed as `unanswered`, and not sent.
- **Tests.** `TestReplayFindsAnUnansweredHoldAndFollowUpThatHaveSurvived` and `TestSurvivorOfARetiredRegionIsNotReplayed`.
