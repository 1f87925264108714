# A slow disk kept a change of membership from finishing

This covers `slow-follower-blocks-membership-change` and `slow-learner-never-promoted`.

**Found by** models that did not write the code, testing membership under load.

**Symptom.** While payments arrived, a follower with slow syncs kept its group at four voters, and a learner with slow syncs kept it at two.

**Cause.** Both steps needed the replica to have the commit index of 40 ms ago, which it never has while the others commit.

**Fix.** For these steps, the leader fixes one commit index for 3 s, and a responsive replica that reaches it counts. A handover of leadership keeps the strict test. One index for the whole wait
would promote a learner that is as far behind as its copy was long.

**Tests.** `TestSlowFollowerDoesNotDelayRemovalOfDepartingVoter`, `TestLearnerWithSlowDiskIsPromotedUnderLoad`.
