# Consistency tokens of format 2

## Problem

A token of format 1 is a vector of at most 16 numbers, and clients merge two by the maximum of each. That failed in four ways:

- **A maximum forgets.** After a restore, a later write's component replaces a lost one, and no read reports the loss. Seven bugs in [bugs/](bugs/) came from this. Their fixes were a shift of 2^56, a history ID,
  a loss mark, marked components, and an SDK that repeated writes and lookups and read from a node inside `MergeConsistencyToken`.
- **A component's meaning depended on its size and on the region count.** An added region would take the index of the history ID.
- **It named no cluster.** A foreign token could fail an SDK client for good.
- **It named no shard.** A read without a quorum round could only wait for a cut, which takes 50 to 150 ms and needs every shard.

The SDK also found the replacement, the loss mark and the gap ends by searching the text of an error.

## Design

A token is a set of positions, each with its cluster, region, restore, source shard and payee shard ([format](../docs/consistency.md)). Only positions with equal keys are ever compared. So a lost position stays
beside a later one until a read reports it, and every mechanism above is unnecessary.

| Question | Options | Choice |
| --- | --- | --- |
| Encoding | Base64 of a protobuf message, or text | Text. A client merges it in six lines, with no library. Fixed-width hexadecimal makes string order equal numeric order, also in JavaScript. |
| Checksum | A CRC per element, or none | None. The fixed width exposes a truncation, and a client can widen an element itself. A changed digit is no longer detected. |
| Key of a position | The source shard alone | Rejected. A replica knows only the last credit from each source. If the token's newest write credited another shard, it cannot tell that nothing is missing without asking the source. |
| | The accounts' hashes | Rejected. It survives any resharding, but grows with the payees, not with the shards. |
| | A prefix of the hash | Rejected. With 3 or 65 shards, a prefix can straddle two. |
| | Source and payee as range i of n | Chosen. A node with another n waits for a cut, which covers all that precedes a doubling. |
| Progress | An offset in the credit stream, or a timestamp | A timestamp. Offsets restart after a doubling or a restore, and mean nothing in another region. |
| Size | Widen the oldest positions to their region | Only as the last step. A region-wide position needs a cut, and cuts stop while any shard has no quorum. One payer's positions are widened to "all payees" instead, so its own account never needs one. |

Below cluster version 6, nodes still return format 1. The new code treats a vector as one more element, and merges two only if no restore can lie between them. A write still joins its own vector with the sent one, under a loss mark if needed, since the previous release [reads only one element](bugs/previous-release-rejects-joined-token.md).
A node also merges the vectors that a request sends, which no client can do: at first it returned them all, until a token passed the limit of 128 elements.

The SDK sets `separate_tokens` on its batches. A result's token then covers only its own operation, so the SDK needs no second lookup to separate a payment's token from the call's, and no token can fail a write.

## Cost

Nanoseconds and allocations per write, on three cores of a machine that was fully loaded by other work, so only the ratios mean much. `BenchmarkWriteResponse` includes the rest of the response.

| Step | Format 1, three runs | Format 2, three runs |
| --- | --- | --- |
| A node renders a transfer's response | 110, 112, 129 ns; 1 allocation | 98, 132, 144 ns; 1 |
| The same, and it validates and merges a sent token | 156, 166, 206 ns; 2 | 382, 501, 578 ns; 1 |
| The SDK merges the token, with 4 shards | 67, 93, 98 ns; 1 | 184, 205, 215 ns; 0 |
| The same with 32 shards | | 209, 255, 270 ns; 0 |

The second row now applies only to clients without the SDK, whose requests cost over 50 µs each. Before, every write of an SDK client with a token paid for the merge, and took the token to the leader.

The SDK's token code fell from 593 to 263 lines. The total did not fall: the packages `token`, `config` and the SDK had 1,122 lines for tokens and have 1,083, of which about 370 only keep format 1 valid.

A token of one transfer has 45 characters instead of 20.

## What failed

- The SDK first merged with the general `AddPosition`, which tests every position for coverage in both directions: 420 ns with 4 shards and 1,140 ns with 32. Within one shard's list, a position can only replace its own key.
- I first had the SDK compare the token that it had sent with the replacement, to find what was rejected. It does not know what a batch was sent with, since it formats that late. The error now lists the rejected elements.

## What remains

An SDK of an earlier release cannot read format 2, and reports each write as having an unknown outcome. Returning format 1 to such clients would have kept all the marks. Two tokens of format 1 around a restore at version 3
[still merge wrongly](bugs/merge-hides-lost-token.md).
