# A node whose clock is behind accepts an expired token (partly open)

- **Found by** reading the documents. Reproduced on real processes, with a build that offsets the node's wall clock by an hour.
- **Cause.** A node compared the expiry with its own clock only.
- **Fix.** It now uses the later of that and the agreed time. Without an agreed time, it uses the last one, or its region's clock. An open stream checks once per second. A clock that is ahead still refuses a token early.
  Until its first agreed time, a node also uses the newest timestamp of its shards, continued by monotonic time. So a clock that a reboot has set back revives no token that had expired before.
- **Still open.** A node accepts the token while nothing that it has shows a later time: if a majority of the regions is behind, or if the token expired while the node was down, its clock lost that time, and no right clocks have reached it since.
  A node without a loaded shard, and `restore-node`, have no timestamp. No fix is possible. Take a region that restarts cut off, once at the time T with right clocks, and once an hour later with clocks that show T. Its disks, clocks and
  messages are equal in both runs, so it answers alike. A token that expires in between is valid in the first run, where the region must take its payments, so it is accepted in the second.
- **Cost.** None on a token without an expiry. If the timestamps are ahead, because most clocks once were, a restarted node refuses tokens that much earlier until the regions agree.
- **Tests.** `TestTokenExpiresByTheClusterTime`, `TestClockLagFollowsTheOtherClocks` and `TestClockLagFollowsTheCommittedTimestampsUntilTheRegionsAgree`. `TestClockLagOfARegionThatStartsCutOff` is expected to fail.
