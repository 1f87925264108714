# A complete replay did not bring back an adjustment that an earlier one had lacked

- **Found by** a model that did not write the code, testing the replay of holds. The restatement of holds had caused it.
- **Symptom.** A first replay had no answer for a summarized extension. After the complete replay, the hold still expired at its old deadline, and a covered capture got `hold_expired`. A closed hold kept its old amount.
- **Cause.** The restore's void has the totals of the last surviving capture, and so the time of the extension, but the deadline from before it. The first replay took that pair, and then ignored the capture's right one as no newer.
  A closed hold was restated again only for a larger captured total.
- **Fix.** The surviving follow-up comes first. A later adjustment also restates a closed hold.
- **Related.** The retry of an unanswered raise [was refused](summarized-raise-refused-on-retry.md).
- **Tests.** `TestHoldKeepsASummarizedExtensionThatTheFirstReplayLacks` and `TestClosedHoldGetsASummarizedAmountThatTheFirstReplayLacks`.
