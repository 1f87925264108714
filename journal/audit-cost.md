# The cost of an audit

## Problem

With 10 million accounts per shard on one-core machines, an audit under load took 17 s, and `convergence_seconds` was 64. The scan took
about 35 ns per account here, ran on the leader within a budget of 5%, and the convergence test audited five regions in turn.

## Roofline

An audit must read every stored balance, or it cannot find a damaged one: 640 MB of rows. A loop that loads one word per row takes 3 to 5 ns
per account, or 30 to 50 ms per shard. The rest was the digest: a read and a hash of each ID, and four multiplications.

`go test ./internal/core/ledger -run - -bench 'Audit$' -benchtime 3x -accounts 10000000` gives the thread's CPU time in ns per account. "Loaded" has 7
postings per 100 accounts since the last audit, and 1 during it. The machine was shared and heavily loaded; each row is one run.

| | First audit | Idle | Loaded | One word per row |
| --- | --- | --- | --- | --- |
| Before | 33 | 36 | 37 | 5.1 |
| One tight loop per chunk, still hashing every account (no postings between audits) | | 25 | 28 | 2.9 |
| Digest cache | 29 | 11 | 27 | 4.8 |
| The same, after a pass that only loads the chunk | 51 | 13 | 28 | 4.0 |
| Digest cache, row loop unrolled for five regions, with that pass | 29 | 7.1 | 22 | 4.4 |
| **The same without that pass** | **28** | **5.4** | **17** | 4.1 |

The guess that the scan lacked memory parallelism was wrong: it was bound by instructions. What remains under load is mostly one cache
miss for the ID of each changed account.

## Decisions

- **Cache the digest, not the sum.** Each chunk of 4,096 rows keeps the balances that it was last hashed with, in 32 bits, and their digest. An audit
  sums every row, compares it with the cache, and hashes only the differences. The digest's value is unchanged, writes cost nothing more, and
  a balance that changes without a posting changes both the sum and the digest. It costs 40 MB on a replica that has audited 10 million accounts.
  A balance of 2^32 or more is hashed at every audit. A damaged ID no longer changes a later digest; the fingerprints cover IDs.
- Rejected without building: a running total or dirty flags (they cannot find damage); a checksum per 16 rows (70% of the blocks would change
  between two audits); a digest from the row's 24-bit hash (it would differ between releases).
- **A follower audits.** The router sends `AUDIT_AT_CUT` to the shard's last follower, which is normally not the proxy for the region's own traffic.
  The follower starts once it has the cut and the leader's arrival count, and lists the call in `running_call_ids` every 233 ms. Without that,
  the router's ordinary repeat goes to the leader after 700 ms. An older node answers `NOT_LEADER`, so no cluster version is needed.
- **The continuous audit stays on the leaders**, whose balances decide payments. It runs at most 1% of the time.
- **Statements stay on the leader.** Their first page needs a linearizable read there, so a follower would need a second protocol step.
- **Grants do not count as load** for the idle budget of 40%. Its gain was not measured. A first version counted payments and accounts,
  which made a backfill look idle and run too fast; the history digest includes backfilled postings.
- **`bench` audits all regions at once** when it tests convergence.

## Result

One region of three pinned nodes with one shard of 10 million accounts, `peak` at 15,000/s for 240 s, one run: `convergence_seconds` was 0.75,
and 1.15 in a second run of 200 s with [paced files](background-work.md#the-node-did-not-pace-its-files). Audits under load took about 7 and 10 s on average,
and at most 15 s, where the deadline overrides the budget. Other programs shared those cores, and the budget charges wall time.
The effect on `on_time_share` could not be measured there.
