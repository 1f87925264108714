# The coordinator's leader crashed in a committed split without children

**Found by** a model that did not write the code, by reading.

**Cause.** An abort in one region can overlap with the commit in another, which leaves the first with fewer groups than the cluster has shards. The planner of re-creations sliced the region's groups
by the cluster's count. With a dead or slow node, it panicked on each leader in turn.

**Fix.** It uses the region's own count. The scenario `split_without_children` shows it.
