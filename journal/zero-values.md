# Zero values that meant "unset"

`account statement --end 0001-01-01` listed the whole history, because that date is Go's zero time. A search for the same kind found more:

| Input | Was read as | Now |
| --- | --- | --- |
| The zero time in `IterateStatement` | An open period | The bounds are pointers. Old callers fail to compile. |
| `CreateHold` with a timeout of 0, as from a rounded time to a deadline | 7 days | Sent as it is, and rejected. `DefaultHoldTimeout` gives the same body as before, so repeats still match. |
| `WithID("")` | A new ID, so every repeat paid again | `ErrInvalid` |
| `--endpoints ""`, `--data-dir ""` | The cluster of `$ESCROWDB_ENDPOINTS` | An error |
| `--region ""`, `--shards 0`, `--rate 0`, `--batch-interval 0` and others | The default | An error |

Three flags had checks of their own, and the rest had none. One hook on the root command now rejects every flag that is set to "" or 0,
unless it is listed as having a valid zero. The opposite list would leave each new flag unchecked.

Fields of `client.Options` and protobuf scalars such as `page_size` keep 0 as their default, as does the empty `id` in `Submit`. Neither a struct
literal nor a proto3 scalar can tell 0 from absent, and 0 has no other valid meaning there.
