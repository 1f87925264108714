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
last cell has no such test; only control totals find it. That rule [missed decimals](bugs/import-accepts-three-decimals.md), so every such pair now needs control totals.

## Truncation

A file that is cut from `125000` to `12` has the same bytes as a complete file without a final line break, which RFC 4180
allows. `72d9fb2` accepted it with a notice, and opened 12. Now it needs `--expect-total`; a count is the same for both files.
No total covers a cut in the last row's ID, reference or metadata, or before its `frozen`, so such a row needs the line break.
A cut exactly at a line break is still detected only by totals.

That rule first rejected every last row without a line break. But a quoted cell, a currency, a value of `frozen`, a JSON object and an ignored column are no prefix of another value,
so such a row is now accepted. The exception is text that is cut exactly between two doubled quotes.

A byte order mark inside a line ends a joined export under the same rule, and the next header must follow it directly. With
titles allowed there, `12<U+FEFF>50` was the amount 12 and the title "50".

## Columns and currencies

| Problem at `72d9fb2` | Rejected | Chosen |
| --- | --- | --- |
| `dr_cr` and `post_no_debit` were ignored with a notice, so a restricted debit balance became spendable money. | A longer list of suspicious words: both names were missing from the first. | Every unknown column is an error, which prints the flags to pass. The list is deleted. |
| `UDS` opened an account that no USD account can pay. | Taking `--expect-total UDS=…` as the declaration, since the export that has the typo also computes the totals. | `--allow-currency`. |
| An upper-cased header changed the stored key to `OPENED`, while `--ignore-column` and all other names ignored case. | Lower-casing keys, which alters `customerId` and makes a repeated import conflict. | A key is stored as written after a lower-case `metadata.`. A header without any lower-case letter has lost the case, and gives lower-case keys. Otherwise a key whose case may have changed with the prefix is an error, and so are two keys that differ only in case. |
| A header cell with a quoted line break was rejected, since the header was sought line by line. | One CSV parser for titles and header: a title with a stray quote would consume the header. | A header may also start at any earlier line with an odd number of quotes. |

## No checkpoint

A resumed import skipped the rows that a checkpoint counted, if the cluster had the last of them. A restore loses another
suffix on each shard, so that row proves nothing about the others. Reading every skipped account takes one request per row, as
repeating its opening does. Keying the checkpoint by the regions' restores would need a new API. So the checkpoint is deleted.
Opening 1,000,000 accounts in five regions took 7.8 s, and repeating all of them 5.7, 5.0 and 5.3 s, with the check, on a
32-core machine that other tests were using.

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

Two samples were saved in 132 other ways. None was misread: 72 gave the expected result, 58 an error with the cause, and two had
no rows. `1.7E+01` stays an error, since a spreadsheet rounds what it writes in that form.
