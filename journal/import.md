# Import

An opening cannot be undone. At `99caaee` the reader returned these rows without an error:

| File | Read as |
| --- | --- |
| `us.a,USD,1,250,` under `id,currency,opening_balance,note` | 1 |
| `us.a,USD,Main St,12,5000,` under `id,currency,street,opening_balance,note` | 12 |
| An empty balance | 0 |
| An account above the header, as in a sorted file | Skipped as a title |

It also ignored `frozen`, and rejected the second byte order mark of two joined exports.

## Alignment

The old rule rejected only surplus cells that were not blank, and a shift into an empty last column makes exactly a blank one.
Now a row has as many cells as its header. That leaves `us.a,USD,1,250`, from a writer that omits an empty last cell.
Rejecting every such pair would reject any large file with a three-digit branch code after the balance. So the pair is an
error only if no other row has three digits there after an amount that cannot be a leading group. `12,50` with an omitted
last cell has no such test; only control totals find it.

A file that is cut from `125000` to `12` has the same bytes as a complete file without a final line break, which RFC 4180
allows. We accept it with a notice, and `--expect-total` detects it. An empty `frozen` in that position is an error, because
no total would detect that.

## Frozen accounts

| Option | Result |
| --- | --- |
| Open, then freeze | Not built. The balance is spendable in between, and stays so if the import stops there. |
| Open with 0, freeze, deposit | Not built. Three writes, a wrong statement, and a credit that arrives before the freeze is spendable. |
| A flag that makes the opening itself freeze | Not built. Every feed consumer would have to learn a second way to be frozen. |
| The opening posts an ordinary freeze with its own timestamp | Chosen. No cut separates the two. The opening's flag only makes `frozen` part of the body. |

## Speed

`escrowdb import --check`, alternating, on a 32-core machine that other tests were using:

| File | `99caaee` | Now |
| --- | --- | --- |
| 5,000,000 rows of three columns | 6.7, 6.7, 6.9 s | 7.1, 6.3, 6.7 s |
| 1,000,000 rows with `frozen`, `reference` and two metadata entries | 1.9, 1.8, 2.0 s, ignoring those columns | 9.8, 9.9, 10.2 s |

Opening the second file in five regions took 22.8 s with its check, and the audit had the file's total in each. Half of the check
is protojson. We kept it, because `encoding/json` silently takes the last of two equal keys.

Two samples were saved in 132 other ways. None was misread: 77 gave the expected result, 53 an error with the cause, and two had
no rows. `1.7E+01` stays an error, since a spreadsheet rounds what it writes in that form.
