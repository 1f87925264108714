# A request with `match_any_region` had several deciders

This also covers `matched-retry-changes-outcome` and `matched-answer-omits-own-execution`.

- **Found by** a model that did not write the code, which retried one unchanged request in another region.
- **Symptom.** After two holds had crossed in a partition, one capture `eu.bill` paid as `eu.bill` and as `us.bill`. A withdrawal was confirmed, and then refused. A deposit took effect under an ID that no answer named.
  Adjustments, refunds and voids took effect twice in the same way.
- **Cause.** Every region that received an attempt selected its prefix, from what it had seen by then, and a match stored nothing.
- **Fix.** Only the owner of the request's prefix selects. From cluster version 7 it commits a match record under the request's ID before it redirects, and every attempt follows that record. The record is a refusal
  with a reason that the API does not have, so streams, net changes, the index and the archive needed no code. The ledger posts it for a repeat, and the leader proposes it for a follow-up or a transaction.
- **Chains and cycles.** A follow-up's record is committed before its write is decided, so its target may get a record too. Regions that know different holds, or none, can select each other. A request lists the prefixes that it has passed.
  On its second visit to the lowest prefix of a cycle, that owner commits a record that leads to itself, and decides the write.
- **Restore.** `replay` sends each line whose answer has another prefix once more, with `restores_match`, to the region of the request's ID. `restore --record` takes such a line for a contradiction of an uncommitted write under that ID.
  Name digests omit match records: no client knows their timestamps, so no replay could remove them, and the region would stay restricted.
- **Rejected.** A lookup does not follow the record, since a refund without the option would then be decided under two prefixes. A 409 for a retry without the option would say that a confirmed write was not executed.
- **Cost.** One posting of the size of a refusal for each matched ID. One more local commit for a follow-up or transaction that changes its prefix. A request with the prefix of an unreachable region gets 503, even where a copy is at hand.
- **Followed by** [match-cycle-never-ends](match-cycle-never-ends.md) and [durable-match-is-lost](durable-match-is-lost.md).
- **Tests.** `match_test.go` in the simulator. Its random traffic now retries a request in every region, and the checker requires one answer per ID. It catches the planted bugs `any_region_selects_prefix` and `match_is_not_recorded`.
