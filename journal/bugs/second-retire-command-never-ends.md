# A command reported a failure of a change that had taken effect

**Found by** a model that did not write the code. A suspended `retire-region` waited until its timeout after a second one had finished the retirement. Once, `add-region --abort` took effect, and failed with `version is 3, expected 5`.

**Cause.** The first waited for the retired region, whose nodes were stopped, to store a state that the successor already had. For the second, a test gives that error if a later change
reaches every node between the command's read of its configuration and the request.

**Fix.** The wait ends once the successor has the state, or is retired itself, and the last step reads the members again. A command repeats the requests that another change has overtaken,
since it builds each from the node's configuration. Any other error after the commit of a decision says that it takes effect.

**Cost.** One more read of the configurations per poll, only while one of those two waits is unmet.

**Tests.** `TestRetirementEndsAfterAnotherCommandHasFinishedIt` and `TestAbortSucceedsIfAnotherChangeOvertakesItsDistribution`.
