# A final balance inside a summarized period changed

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** `balance?time=` and a statement had answered 1500 with `final: true`. After a restore that summarized that time, every region answered 1000, also as final.
- **Cause.** A summary is dated at the end of its period. Only the audit checked for that.
- **Fix.** A past balance, and a statement that starts or ends inside such a period of its shard, get the audit's `FAILED_PRECONDITION`. An account without a summary is no exception, since its payments may cancel out.
- **Cost.** Those times can never be read again, also after the replay. A shard that `72d9fb2` gave a summary does not know where the period starts, so that holds for all earlier times there.
- **Test.** `TestBalanceInsideASummarizedPeriodIsNotAnswered`.
