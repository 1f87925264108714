# A commit superseded its successful abort

**Found by** a model that did not write the code. `retire-region --abort` reported success, and the running command then retired the region anyway. With a suspended command, the last remaining region was stopped, and took no write again.
The same held for `add-region` and `split-shards`, and a second `split-shards` could remove the locks of the first.

**Cause.** Starts, commits and aborts were merged settings without a precondition, and the merge lets a commit win however late it arrives. That rule is needed, since a commit has irreversible effects. So the two must never both exist.

**Fix.** Each is a `config.Decision` in a membership of the first region that is not retired. Its coordinator commits one membership per version, which is a compare-and-set, and only then does the command distribute the result. `Merge` is unchanged.

- The membership carries the effect, so a command that is killed after the commit leaves nothing half decided. A replica that has skipped a decision waits for a peer's configuration.
- A random ID tells a command whether a call that failed has committed its own decision.
- A restore aborts an addition or a split without a decision. So a node rejects a decision that has not seen one of its restores, and a command sends nothing to a node that has a later restore of the deciding region.
  If a commit precedes the fence, the restore fails, and must be repeated.
- Each attempt to lock a split starts with a decision, whose version marks its locks, and its commit must be the next decision. A command removes its own locks freely, and those of another only after a decision of its own.
- `add-region --abort` tells the new nodes to exit only after its decision.

**Rejected.** A check on each node: one node's acceptance suffices for the merge to spread a commit. A decision without its effect: the next command would plan on a state that lacks it.
Letting the loser of two splits try again: each attempt would cancel the other's, so it stops instead.

**Cost.** `cluster.json` has `decision` and `split_lock_owner`, from version 7. Below that, the commands are unordered as before, since a pending change must stay abortable during an upgrade.
Each decision is one more commit of a coordinator, and an abort now fails while the deciding region has no quorum.

**Tests.** `admin/decision_test.go` suspends commits, aborts and starts of all three changes across a partition. Every case fails with the ordering switched off. `TestMembershipCarriesTheEffectOfItsDecision` covers the adoption.
