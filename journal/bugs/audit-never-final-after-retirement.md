# No audit became final after a retirement, and `export` skipped its check

**Found by** a model that did not write the code, with an audit at a time after `retire-region`, and after an aborted `add-region`.

**Cause.** The router called an audit final once every component of the cut had reached the cut-off. That of a retired region stands still, and that of an uncommitted one is 0.
`export` compared its totals only with a final audit, and otherwise replaced the file unchecked.

**Fix.** Each shard says whether the audit's cut is final, by the rule that statements use. The router's own configuration could not decide that: it may lack the commit of an added region.
The cache of rewinds uses the same rule. `export` repeats an audit that is not final, and fails at its timeout.

**Cost.** One field in a shard's answer, from version 7. Below that, such an audit stays provisional, and `export` fails with the advice to run `cluster upgrade`.

**Tests.** `TestAuditIsFinalWithoutARetiredOrUncommittedRegion`, and a case of `TestFailedExportWritesNothing`.
