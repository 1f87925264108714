# Repeating and replaying writes after a restore

## Problem

The manual tells clients to repeat their writes after a restore. With the first design (restore.md) that paid twice. A
property test that loses one shard at every position of a short script, restores, and repeats the script failed in 33
cases. A lost opening moved the debit to a suspense account, where the repeat did not find its ID. A capture of a lost hold
became a plain debit, so its retry was a conflict and the repeated hold could be captured again. A reconstructed body lacked
`local_only`, `keep_open` and the payees on the lost shard. A repeated deposit left the account with its funding twice.

## The part that a credit does not prove

| Option | Outcome |
| --- | --- |
| Store the whole body in every credit | Rejected without trying: it costs bytes on every payment, helps no existing record, and does not cover openings or holds. |
| Answer any repeat of a reconstructed ID with `confirmed` | Rejected: the other payees and the opening balance stay lost, silently. |
| Post the proven part under the write's own ID, and let the repeat post the rest | Chosen. Both are ordinary postings with a role, so a second restore treats them like any others. |

The funding deposit became an advance that the ledger withdraws again by itself. That lets the tests require the exact
balances of a run without a loss.

The test of three restores in a row found a bug in the first version: the rest of a transfer was computed after its amount
had been lowered, which paid the last payee 0. It also disproved the assumption that repeats in the original order always
succeed. A reconstructed debit takes the surviving balance first, so an earlier lost debit lacks funds until a later lost
deposit has been repeated. Hence the manual has openings and deposits repeated first.

## History that survives only as a net change

| Option | Outcome |
| --- | --- |
| Mark the range as permanently missing | Rejected on reading the code: a region's own stream, backfill, relays, archives and statements would each need holes, and a peer that lacks the net change could never pass one. |
| Append summaries at the end of the stream | Rejected: the surviving records after the range depend on its effect, and peers that have the net change would apply it twice. |
| Write other records with the same size, effect and final hash | Chosen. The running hash is a CRC, so four free bytes reach any value. Replication and backup need no change. |

Openings and freezes keep their offsets and hashes, since peers have already added them to the audit's digest. The first
layout put a summary without effect before a grant, which then did not fit into a gap of 39 bytes; it now comes last. A gap
of one or two records with short IDs and no marker can still be smaller than its summaries.

Two changes to the running system were needed. A lagging region must adopt no cut inside the range, where only the other
shards have records. And a net change that is staged but not adopted may lack its other halves, so the fence discards it.

Every hold that was open at the start of the range is voided. Unchanged sums do not prove that a hold was untouched: a
capture, a deposit and a new hold of one amount cancel out.

## Tokens

A restore count in the consistency token would be exact, but the first release's SDK parses and merges tokens. The fence
therefore lists the period of possibly lost timestamps, and a read with a token in it fails. Raising the restored clocks past
that period would let the operator's clock move the ledger's, so only the returned tokens are raised. The SDK reports the
error once; a silent retry would hide the loss just as the 200 did.

A restored region that reached no peer then dated new writes inside the period, 10 s early in the test. Its clocks now start at
the end of the period, and the restore first waits until a peer's timestamps have passed it, so the operator's clock still moves
nothing. When no region survives, nothing confirms that time, and only the tokens are raised.

## Results

60 simulated restores made 197 credits, 138 debits, 36 openings, 18 holds, 34 advances, 15 voids and 105 releases, with 27
summarized periods. All 5,935 repeated writes were in effect at most once, and 954 of them got the error of a summarized ID.

## Replay instead of repeats

A repeat was decided anew, and the ledger guessed from the time in its ID whether a summary had it. So a plain ID from a
summarized period paid twice, and so did a time-ordered one whose region's timestamps lagged. The 1 s margin of that guess
rejected lost deposits. Summarized refunds did not count toward their limit. A repeated unfreeze lifted freezes that it had never
seen, and a repeated capture failed once its hold had expired. All of these lack one input: what the write was answered.

| Question | Options | Choice |
| --- | --- | --- |
| Which timestamp decides | The answer's consistency token is merged with the request's, so it is only an upper bound: a summarized write could look lost, and pay twice. | Answers carry the exact `timestamp`. With only a token, a write after the period is `ambiguous` until the shard has no unreplayed payment. |
| What an unfreeze lifts | The freezes with a lower timestamp include a concurrent one of another region. | Answers carry `lifted_freeze_ids`. |
| How to record without effect | A flag on the posting needs a test in every reader of postings: shares, audit, net changes, entries, feed, rebuild. | One posting kind wraps the write. It has no effect by default, and only index lookups unwrap it. |
| A capture whose hold has expired | Suspending expiry does not cover a replay after the opening, nor the holds that a restore voids. | The capture takes its amount from the share. The feed shows a negative `released`, so consumers need no new rule. |
| The refund limit | Storing the remainder in each refund fails when a summary hides one in the middle. | A recorded refund takes the first missing sequence number, and the limit is summed up to there. |
| A write that was replayed, and then summarized by a second restore | Keeping replayed postings in net changes would change catch-up for a rare case. | It is `ambiguous` while a later period has unreplayed payments, so it never pays twice. |

Completion by an ordinary retry stays. A write that survives in part may never have been answered, so no replay covers it, and
released Raft entries contain such retries. It now stores the whole body even if nothing is left to post, since the ID had
confirmed a second body with a further payee. That and the new rule for old IDs apply only to a shard whose state a restore at
cluster version 4 wrote, so older entries apply as before.

The first version took a write outside every summarized period for lost. A test that replays it, summarizes that and replays it again paid
twice. So did the rest of a partial write, which no payment count shows; that stays `ambiguous` once any later summary exists on its shard.

60 simulated restores with 18 summarized periods, and plain IDs for half of the payments, replayed 6,204 writes: 3,408 skipped, 1,212 recorded
and 1,584 applied. Every balance was that of a run without a loss, and 1,682 further refunds met their exact limit.

At first, a replayed hold [always](restore-holds.md) got its whole timeout again. Its original deadline is unknown if the region's timestamps lagged, and late is the
safe side.

## Expiries that are lost

Late was not safe. On a dev cluster, a cut-off region took a deposit of 100 and a hold of 100 for 10 s, and after its expiry a withdrawal of
100. The replay opened the hold again and reported the withdrawal as unfunded. A capture was then confirmed, so 200 left an account that
had received 100. The simulator's accounts never spend released money, so it had not found this.

| Option | Outcome |
| --- | --- |
| Keep the confirmed deadline | Rejected: a hold whose timestamp lagged would expire early. |
| Expire every hold that was due at the record's last timestamp | Rejected for the same reason, if the clock jumped before the loss. |
| Let the ledger search an unfunded account's holds | Rejected on reading the code: open holds are indexed by deadline only. |
| Expire a hold on evidence | Chosen. A refusal with `hold_expired` proves the expiry, and so does a confirmed debit after the deadline that lacks funds. The command replays the second as such a refusal, so the API is unchanged. |

The first version expired holds only after the last pass. With random holds of 3 s for an account's whole share, later writes had by then
taken the money of a blocked hold, which stayed unfunded. A batch now ends at each debit that follows the deadline of an unclosed hold.

## The rules of a replay at b49466a

`escrowdb replay` checks every line first, and replays nothing if one is bad. It ignores attempts that were rejected as invalid,
conflicting or unauthorized, and writes whose ID names a region that was never restored (`other_region`). It replays the others in the
order of their timestamps, also across regions, repeats unfunded and ambiguous ones while any succeeds, reconciles the holds, and prints a count per outcome.

It exits with 1 after listing, with file and line, each write that stays `unfunded`, `ambiguous`, `conflict` or `invalid`, and each request
that no line answers (`unanswered`). For an unfunded write, add the missing record or deposit the money, and run the command again.
Pass all records in one run: a hold that is replayed after the writes that spent its released money is unfunded, and so are its captures.

A **replay** takes a write's request and the answer that it got, and is decided by that answer: its `status`, `timestamp`,
`hold_deadline` and `lifted_freeze_ids`. Refusals are replayed too. Replaying a write again is harmless, also after a further restore.

| Outcome | The write | Effect |
| --- | --- | --- |
| `skipped` | Survived, or was replayed before | None |
| `recorded` | Is from a summarized period, is a refusal, or adjusts or voids a hold that is closed by now | No money moves. Retries, lookups and the refund limit work again. |
| `applied` | Is lost, or survived in part | The effect that it was confirmed with |
| `unfunded` | Lacks money, or the account, hold, payment or freeze that it names | None. Replay it again after the others. |
| `ambiguous` | May be in a summary: its answer has only a `consistency_token`, or an earlier restore lost it. Also an unfreeze whose answer has no `timestamp`. | None. Replay it again after the others. If the outcome stays, check the account, and send a new write if needed. |
| `conflict` | Has an ID that is in use with another body or status | None |
| `invalid` | Is malformed, or is unknown in a region that was not restored | None |

- An applied write is dated at its replay. It ignores freezes and `local_only`.
- If a later `debit` or `hold` of the report took its money, it gets an advance, which the ledger withdraws again.
- An unfreeze lifts only the freezes that its answer lists.
- A capture whose hold has expired or was voided by the restore takes its amount from the available balance. The feed shows a negative `released`.
- An adjustment with a `timeout` reopens a hold that has expired without it. No adjustment undoes a later one.
- Of a write that survived in part, only the rest is posted, as a second entry and change with the same ID: the opening balance, the other
  payees, the uncaptured part of a hold, or the release after a final capture. An ordinary retry also does that, or gets
  `FAILED_PRECONDITION` if the rest lacks funds.
