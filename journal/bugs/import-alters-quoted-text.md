# `import` changed quoted references and metadata values

**Found by** a model that did not write the code, on real processes. `"  0042"` became `0042`, and a quoted CRLF became LF, with exit status 0.

**Cause.** Every cell was trimmed, and both the line scanner and `encoding/csv` convert line breaks.

**Fix.** The reader keeps the raw lines of the current record, from which it learns whether a cell was quoted, and which line breaks it had. A quoted reference or `metadata.KEY` value stays exact. Other cells are trimmed as before.
If such a row conflicts with an existing account, the import repeats it in the trimmed form, which confirms an account that an earlier release has imported.

Doubling the CR before the LF would have carried a CRLF through `encoding/csv` without that bookkeeping, but not a lone CR, and it would not show the quotes.

**Tests.** `TestQuotedTextIsKeptExactly` and `TestRepeatedImportAcceptsTheTrimmedTextOfAnEarlierRelease`.

**Cost.** One copy of each line with a quote. Padding now counts toward the limit of 256 bytes, and converting a file's line breaks changes its quoted text.
