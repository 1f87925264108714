# Shards, streams and cuts

## Problem

Forty million accounts, 60,000 payments/s and a 30 ms limit, with 80 to 250 ms between regions. No payment can wait for
another region, so each region must own part of every balance, and one small machine cannot hold all accounts.

## Options

| Option | Why not |
| --- | --- |
| One Raft group per region | It needs no cuts, but one machine must hold 40 million accounts and apply every payment. |
| Replicate each transfer once, re-send its credit in every region, and queue a remote debit until its share covers it | It needs no coordinator and was safe in the starting design's model. But replaying a 10-minute backlog took 2 credit hops for 1,000,000 well-funded accounts, 2,580 for 100 thin ones and 28,103 for 8. It needs five times the credit traffic, and cannot send net changes. |
| Accept an ID anywhere and deduplicate on merge | The payee may have spent the duplicate by then. |
| **Shards with credit streams, replication streams and a coordinator of cuts** | Chosen. |

The first three were evaluated in the starting design, not built here.

## Changes to the starting design

`internal/testtools/model` checks these, and the simulator runs them.

- **A sequence number is a byte offset, and each record ends in a running hash.** With record counters, the sender needs
  an index from counter to offset, and the hash at any cursor needs a second one. Now the hash at any boundary is the four
  bytes before it, a receiver appends the bytes unparsed, and a relay is the same code as an origin. It costs 4 bytes a record.
- **A barrier answer and a snapshot use the shard's newest own posting, not its clock.** They cover the same postings. The
  clock is always ahead of the last cut, so waiting for it costs two cuts even on an idle shard.
- **Cuts are made on demand.** At a fixed 20 ms, an idle cluster would commit 250 markers a second on every shard, about
  1 GB a day each (computed, not measured). A cut is made while a posting waits for one, and otherwise once a second. The
  rule has to look at postings: "cut when a remote cut arrived" never stops, because every cut advances the clock.
- **A payee lookup carries the payee shard's clock.** Otherwise a slow clock at the payer could give the credit a timestamp
  below the payee's opening, and a cut could hold one without the other.
- **A credit and a debit name their counterparty.** It costs about 12 bytes a posting, and makes entries, lookups and the
  body comparison of a retry local to one shard.
- **The credit backlog is in the replicated state, not in a file.** It is trimmed at every cut and capped at 2 MiB per
  destination, so it is durable through the Raft log and checkpoints.

## Applying a cut

The first version sorted a cut's postings by timestamp, which was 6.7% of a node's CPU in `bulk`; the cache miss on each
account row was 9.6%. A merge of the streams in their own order is also causal, because a posting depends on another
origin only through an opening or a grant. Rows are now fetched 32 at a time. The two changes were not timed apart.

## Limits of a cut

A cut applies about 2 MiB per origin and shard at most, unless it adopts a net change.
A region whose own cuts have stopped for 2 s, as when a shard has no quorum, stops staging and **suspends** its own streams. Both sides later catch up as after a partition.
