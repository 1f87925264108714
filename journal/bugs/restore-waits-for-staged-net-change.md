# A restore waited forever for a staged net change

**Found by** simulator seed 113 of `5c7e9093`, with `--faults clock_step,clock_partition,restore,kill,long_partition`. The release `74d0812` has the same rule.

**Cause.** A region was lost while two others had staged its net change without a marker. A restore waits until such a net change is discarded, and the shards discarded it only
if it was dated within the lost period. The end of that period is an estimate, and the net change was dated 92 ms later, since the lost region's clocks were slightly ahead.

**Fix.** While its origin is closed, a shard discards any staged net change whose source it cannot reach, whatever its date.

**Tests.** `TestRestoreDiscardsAStagedNetChangeThatIsDatedAfterTheFence`, and the planted bug `restore_waits_for_late_net_change`.
