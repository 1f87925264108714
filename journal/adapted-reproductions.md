# Reproductions of reported bugs, and their adapted copies

## Version 6 against `74d0812`

A model that wrote none of the fixes ran the 129 scripts of the bug reports, six at a time on six cores of a machine with a load average of up to 250. A run takes 14 minutes.

| Run | Pass | Known issue | Others |
| --- | --- | --- | --- |
| `74d0812`, unchanged scripts | 115 | 4 | 7 bugs that are fixed since, 2 that depend on the load, and 1 unexplained harness error (`full-store-destroys-restore-points`) |
| `a190e8d1`, unchanged scripts | 109 | 4 | 11 need the new `open`, 3 an unsupported mix of releases, 1 a new option, and 1 depends on the load |
| `56ce0f66`, with the copies below and one new script | 125 | 4 | 1 depends on the load |
| `00864e9c`, the release candidate, with the same 130 scripts, ten at a time on ten cores | 126 | 4 | None |

Both releases show these, which are in [the known issues](../docs/known-issues.md): `balance-read-needs-store`, `k03-rolled-back-region-spends-twice`, `quarantine-leaves-no-room` and
`third-host-disk-loss-stops-restart`.

These show their bug at `74d0812`, and now pass: `idle-connections-exhaust-descriptors`, `json-http2-stream-limit-delays-deposits`, `restore-takes-proxy-404-for-missing-restore-point`,
`sdk-cannot-use-second-name-server`, `sdk-no-failover-behind-http2-proxy`, `storage-needs-sync-file-range`, and the copy of `certificate-lacks-load-balancer-address`.

### Copies

Each passes. Only the last changes a check.

| Script | Why the original stops | Change |
| --- | --- | --- |
| `backup-of-other-region-misses-fork`, `fenced-disk-rejoins-after-older-backup`, `frozen-opening-restored-unfrozen`, `lost-token-accepted-after-older-backup`, `old-backup-wins-second-restore`, `restore-revives-invalidated-token` | Removed procedure: `open` without a replay | `open` gets `--accept-data-loss`. |
| `k01-accept-unreplayed-pays-twice`, `sdk-restored-error-after-execution`, `summarized-payment-refund-refused` | The same, with `--accept-unreplayed` | The same |
| `fenced-disk-without-wal-accepted` | Removed procedure: `open` while another region is fenced | The same, for the first `open` |
| `replay-expires-extended-hold` | Removed procedure: `open` after a replay that lists an `unfunded` write | The same |
| `certificate-lacks-load-balancer-address` | The fix is an option. | `init` gets `--load-balancer 127.0.0.2`. |
| `feed-cursor-rejected-repeatedly`, `k13-old-node-ignores-new-fields` | Unsupported mix: a node beside those of `72d9fb2` in its region, which raises `incompatible peers` | The old release is `74d0812`. |
| `upgraded-node-old-leader-freezes` | The same | The old release is `74d0812`, whose leader can serve the requests, so a 503 is no longer accepted. The upgraded node must list both freezes and lift only the one that `freeze_id` names, and a restore and replay must leave the other. |

### One regression

The copy of `k13-old-node-ignores-new-fields` passes only because `74d0812` knows that script's fields. A new script sends a field of version 6 instead, and showed that
[`match_any_region` paid twice](bugs/k13-old-node-ignores-new-fields.md) through nodes of `74d0812`. `b7ccf6a4` fixes that.

### Results that depend on the load

| Script | This release | `74d0812` |
| --- | --- | --- |
| `sdk-blocked-reads-delay-deposits`, whose limit is 1 s | 893 and 1,061 ms beside five other scripts; 212, 62 and 123 ms without them | 1,464 ms; 141, 172 and 179 ms, alternating |
| `expiry-entry-deposes-leader`, whose limit is 200 ms. Beside other scripts, the setup of either release exceeds its 50 s, so these runs but one had more. | 104, 17 and 211 ms; then 20, 40 and 23 ms. No run had an election. The cause of the 211 ms was not measured. | 31, 53 and 18 ms, at the same time as the last three |

Two scripts passed with a worse answer than at `74d0812`, and were repeated. `list-holds-peer-postings` got a retryable error instead of the page, as both releases then did in three of three runs.
`rolled-back-disk-vouched-after-second-start` once got 504 at its end, and the right answers in the next 28 runs. That run kept no logs. Concurrent scripts draw from one `PORT_RANGE`, and a
later harness error of this script came from a port that was in use, so a restarted node probably could not listen. Give concurrent scripts a wide range.

### The hard cases

The 18 scripts of the performance cliffs and their 18 workloads also ran at `b7ccf6a4`, most at lower rates, for crashes and wrong answers only. No node crashed, and the 31 runs of `bench` had no violation and no false refusal.

## The fixes of `74d0812`

The bugs of `d572b19` were reported with 122 scripts. Six of those reject the fixed behaviour, so each was run as a copy with the change below. A model that wrote none of the fixes checked the copies. Each passes, and
shows its bug at `d572b19`, in one run of each.

| Script | Change |
| --- | --- |
| `batch-get-exceeds-4mib` | It accepts `INVALID_ARGUMENT` with "fewer accounts" if the response exceeds 4 MiB, as its report expects. Any other error is still the bug. |
| `configuration-write-never-retried` | `token revoke` may fail while the disk is full. In the control it must still succeed. |
| `k02-refusal-without-partition` | The second scenario kills all of `eu`, starts `eu-1`, and sends the debit once that answers `/healthz`. This is narrower: a region whose processes are all down cannot be told from a partition, so a debit is still refused meanwhile. |
| `summarized-payment-refund-refused` | After the same 60 attempts, a 503 with "replay the rest" is a result instead of a harness error. |
| `unreadable-wal-block-reopen-loop` | The precondition accepts the filler byte 0xF7 beside zeros in the unused block. |
| `upgraded-node-old-leader-freezes` | It accepts a lasting 503 for the read through the upgraded node, except in the control. It then reads through `us-1`, and requires that the account is still frozen. |

The later script `unreplayed-void-reopens-hold` expects that `open` accepts an incomplete record. Its copy passes `--accept-unreplayed`, and takes a lasting 503 with an unknown outcome as an answer.

`expiry-entry-deposes-leader` passes unchanged, but its setup needs `SETUP_SECONDS=90` on a loaded machine.
