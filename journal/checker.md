# The checker

## Problem

The simulator, `bench` and the fault suite need one judge of the promises. It must share no code with the ledger, and
handle ten minutes at peak: 36 million payments and as many reads, with millions of them on one account.

## Options

| Option | Result |
| --- | --- |
| A linearizability search (porcupine) | Not built. Regions are not linearizable with each other, so there is no sequential model to search for, and the search is exponential in the concurrency on a hot account. |
| Bounds from prefix sums, per account | Chosen. Postings commute, so a read must lie between the sums of what was certainly and what was possibly applied. One sort and one sweep per account. |

Bounds are weaker than a search: a stale read can hide behind concurrent debits of the same account. The simulator
therefore also pays accounts that are otherwise idle, and the final verification compares exact balances.

A set of accounts is checked as one account whose postings are each write's net effect on the set. Transfers inside the
set vanish, so the bounds of a closed set collapse to one value, and conservation needs no check of its own.

## Cost

`go test ./internal/testtools/checker -run xxx -bench . -benchtime 36000000x`: 36 million transfers and 36 million reads over
one million accounts, half of each on a single account. One run each, on one core of a shared 32-core EPYC machine.

| Version | Recording, per transfer and read | Recording and checking | Peak RSS |
| --- | --- | --- | --- |
| An account's events grown with `append` | 475 ns | 111 s | 10.8 GB |
| Capacity reserved per account | 425 ns | 89 s | 5.6 GB |

The record itself is 3.2 GB (48 bytes per write, 40 per read). Most of the rest is the single account's 72 million
events. Payment IDs are kept as 64-bit hashes; the full ID is kept only until the final answer, for retries.
