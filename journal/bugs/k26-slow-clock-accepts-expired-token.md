# A node whose clock is behind accepts an expired token (partly open)

- **Found by** reading the documents. Reproduced on real processes, with a build that offsets the node's wall clock by an hour.
- **Cause.** A node compared the expiry with its own clock only.
- **Fix.** It now uses the later of that and the agreed time. Without an agreed time, it uses the last one, or its region's clock. An open stream checks once per second. A clock that is ahead still refuses a token early.
- **Still open.** A node accepts the token while it knows no better time: if a majority of the regions is behind, if its region is behind and has been cut off since the node's start, or until it has heard
  two other zones after that start. `restore-node` has only its own clock. A cut-off region that is an hour behind receives exactly what a right one received an hour earlier, when the token was valid. So it could only
  refuse every token with an expiry, and with them the payments that it must keep taking.
- **Cost.** None on a token without an expiry.
- **Tests.** `TestTokenExpiresByTheClusterTime` and `TestClockLagFollowsTheOtherClocks`. `TestClockLagOfARegionThatStartsCutOff` is expected to fail.
