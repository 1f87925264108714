# An empty batch gets no empty answer on a busy stream

- **Found by** a model that did not write the code, testing the API.
- **Symptom.** Of 30 probes, 6 to 11 got the documented answer.
- **Cause.** Any message of results counted as the answer.
- **Fix.** Each probe gets its own empty message.
- **Test.** `TestEveryEmptyBatchGetsAnEmptyAnswer`.
