# Elections and lost disks

## Elections

etcd raft draws its election timeout from `crypto/rand`, so a simulator cannot replay it. Replacing the global random
source works only inside `go test`, one run at a time. Instead, followers never tick: they keep their own timer, call
`ForgetLeader` after 200 ms and `Campaign` 30 ms later for each rank in the placement. The stagger also avoids split votes.
One tick adds at most 40 ms of silence, so a replica that was itself paused does not depose a healthy leader.

Raft sends an empty append after every commit and every heartbeat response. All but one per heartbeat are dropped; the
next append carries the commit index. That one must stay, because it is how Raft notices a lost append.

With asynchronous storage writes, Raft applies only entries that are on the local disk. Reporting them as stored at once,
while holding back every acknowledgement until the sync, lets a leader apply what its followers have committed. Its gain
was not measured by itself.

## Lost disks

The starting design stops a node's disk sequence number until it has been vouched for. Here the number is the write-ahead
log's frame number, which cannot stop, since an unvouched node must still store its own witness records. So a node keeps
where each of its last 64 starts ended, announces nothing until it is vouched for, and compares a witness's record with
the start that it names. That also exposes a disk that was rolled back and has run on since.

| Question | Tried first | Problem | Chosen |
| --- | --- | --- | --- |
| Identity of an empty disk | Random | A replayed message from an older identity looks like a newer one, and evicts a healthy replica | One more than the highest generation that the witnesses know, then 32 random bits |
| | Wall time | A clock step orders disks wrongly | |
| When to store it | At once | After a crash no witness knows it, so nobody can ever vouch | After the witnesses have synced it |
| Vote after catching up from a leader | As in the starting design | A rolled-back node and a deposed leader form a majority | Not allowed. If a leader exists, both peers are up and can vouch. |

These were found by reasoning before the code ran. A record older than the rollback cannot expose it; `docs/guarantees.md`
states that limit.

### Vouching during a move

Seed 1790 of the simulator at `38eac3f` left a shard and the coordinator without a leader for good. While `us-1` was down, its replicas began to move to `us-4`,
its only local witness outside those groups. Its peer `us-2` and its remote witness lost their disks. The groups then needed the vote of `us-1`, which
needed an outside witness or all three peers of the enlarged placement. Pacing was suspected first, and had no part in it.

During a move, all peers but one now suffice. With three voters, those include a node that is not a voter, which counted before the move. With more, they intersect
every majority. Any two peers would not be enough, since two departing replicas allow five voters.
