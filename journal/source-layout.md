# The source layout

## Problem

After the [split into packages](package-split.md), `internal` had over 50 directories in one list, with the server, its tools and its tests interleaved.
Every component held a `*turn.Context`, so it could reach the node's failure, random source and budgets. `groupNode` embedded `*Host`.
`shard.Leader` called a concrete Raft group, so only the simulator and the cluster tests covered its wiring.

## Directories

| Option | Result |
| --- | --- |
| Keep the list, and order only the table in the docs | That table had over 20 rows, and the tree still showed nothing. |
| `storage` and `node` as pure groups, with `storage/disk` and `node/driver` | It renames two packages and all their uses, for no new information. |
| Five groups by layer and `base`, with each package's name unchanged (chosen) | Only import paths change. |

`wire` stays directly in `internal`, so the paths in its descriptors are unchanged. `proposal` left `shard`, since `replication` uses it too.
`TestGroupsImportDownward` rejects an upward import and a directory outside the groups.

## What a component gets of its node

`turn.Context` now consists of `Clock`, `Topology`, `Pacing`, `Diagnostics`, the counters, the random source and four budgets.

| Option | Result |
| --- | --- |
| An interface per component | A dynamic call for every read of the time, on the path of each payment. |
| One constructor parameter per part | Up to nine more parameters in `replication`, repeated in each of its constructors. |
| One smaller struct for all | `link` uses two parts and `replication` nearly all, so it would again be the union. |
| A struct `Environment` per package, of pointers to the parts that it uses (chosen) | One file shows the dependencies, and the compiler enforces them. |

Only the last was built. A component holds its `Environment` by value, so reading the time takes two loads, as before. The host and a
shard's `Replica` and `Leader` keep the whole `Context`, since they create the components.

## Scenario files

The leaders of a shard and of the coordinator take their Raft group as an interface. 21 new files step them and `query.Reader`
without Raft. Their output was generated, and then checked against each file's comment. They catch 15 of 16 mutations, such as a read without
a quorum round, a foreign ID that is executed locally, and two cuts in flight. The survivor removes the review of waiting debits at a cut, which
the periodic review makes up for.

## The simulator's results are unchanged

After each step, the output of `escrowsim --seed N`, with its trace hash and all counters, was identical to that of the parent commit for seeds 1 to 24.
The move of the directories was compared for seeds 1 to 16.
