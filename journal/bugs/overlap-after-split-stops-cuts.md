# A region stops applying another's postings after a split

- **Found by** seed 77 of the simulator.
- **Cause.** A relayed net change had moved a shard's stream into the range of the origin's own net change. To subtract that overlap, the split shard had to know which postings were its own, and
  so waited for an opening. No cut could apply the opening, since the other shards had staged net changes that ended beyond this shard's last marker.
- **Fix.** A sender whose shard has been split drops a net change that the peer's stream has grown into, and continues from that stream's end.
- **Relays.** One that lacks the records at that end still sends an overlap. It then backfills them from the receiver, and restarts its net change by the same rule.
- **Left, by reading.** If the receiver lacks a part of those records too, and the opening is of a third region, the stall lasts until either reaches a region that has them.
- **Tests.** `TestRelayRestartsANetChangeWhoseOverlapNeedsAnOpening`, `TestOnlyASplitShardRestartsANetChangeThatItsPeerHasGrownInto`, and three planted bugs.
