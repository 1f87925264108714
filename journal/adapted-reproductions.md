# Reproductions that a fix has invalidated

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
