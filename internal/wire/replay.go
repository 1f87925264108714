package wire

// ShareForwardingRejection is the error message for Replay.ShareForwarding, which only the replay command of cluster version 6 sends.
const ShareForwardingRejection = "share_forwarding is no longer supported; run `escrowdb cluster upgrade` and `escrowdb replay` of this node's release"
