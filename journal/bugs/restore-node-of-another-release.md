# `restore` and `restore-node` of different releases failed with a gob error

- **Found by** a model that did not write the code, as an untried lead.
- **Cause.** They compared their module versions, which are equal in all builds without Git metadata.
- **Fix.** They also compare the highest cluster version, and the error says to use one binary.
- **Test.** `TestWorkerRejectsAnEarlierReleaseOfTheSameName`.
