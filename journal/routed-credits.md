# Taking the credit off the confirmation path

Nothing in this entry is built or measured yet. It records how handles, carried credits and intents fit the packages as they are now.

## Problem

A transfer to another shard waits for a payee lookup, the debit's commit, the credit's commit and its acknowledgement. Each of those costs
both leaders packets, and packets saturate a one-core leader ([small-machines.md](small-machines.md)). The router, which is the SDK or the
node that took the request, already sends a batch to every leader.

## Terms

| Term | Meaning |
| --- | --- |
| Handle | A payee's key and currency, and its shard's clock, authenticated, so that the payer's leader needs no lookup |
| Carried credit | An authenticated copy of the credit, which the router takes to the payee's shard. The credit stream stays the fallback. |
| Intent | A committed notice at the payee's shard that a credit may come, with a timestamp bound. The router confirms if the debit is within the bound, and reads and refusals of the payee wait for the intent. |

## Choices so far

| Question | Choice | Reason |
| --- | --- | --- |
| The key of handles and carried credits | Random per process, sent in leader notices. The driver passes it in, since the core's generator is not cryptographic. | `cluster.json` holds no secrets, and a restore replaces every process, and so every key. |
| Who answers a lookup | A follower, at once | At the leader it would wait for a round. |
| Intents or carried credits | Both: the credit is carried only when no bound covers the debit | A capture does not name its payee, so it can have no intent, and captures are about 40% of `card`'s payments. A withheld bound then costs one more round, and no retry. |
| A read of one account | The state at the start of the wait, plus the awaited credits | It leaves a busy merchant's bounds alone. |
| Refusals, entries and statements | The account gets no new bound until it has no intent | The live state then has every confirmed credit. This mix of two rules needs its own model check. |
| The watermark that ends an intent | In the credit stream, not only in cuts | Cuts pause while any shard has no leader, which would block reads that have nothing to do with that shard. |
| An intent of a refused debit | The router releases it by a nonce of its attempt | Only that router holds the bound. Otherwise a busy merchant nearly always has an intent that waits for its lease. |
| Closed-loop bulk load | No intents | Its latency exceeds a useful lease, so they would only add work. |

The checker's rules for this are in place ([real-time-order.md](real-time-order.md)). They have not yet caught a refusal in another region,
so barrier answers need a planted bug of their own.
