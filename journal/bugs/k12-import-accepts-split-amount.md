# `import` opens 12 for `12,50`

- **Found by** reading the code; reproduced by a model that did not write the code, testing the command line.
- **Symptom.** In a row that omits its empty last cell, the decimals became the reference.
- **Cause.** Only groups of three digits counted as a possible part of the amount.
- **Fix.** One or two digits right after an unquoted amount are an error that names both readings, unless `--expect-total` decides. No other row can disprove a decimal comma, so a real column of small numbers after the balance needs that flag too, except `frozen`, which accepts only 0 and 1.
- **Test.** The decimal cases of `TestWholeFileIsCheckedBeforeAnyOpening`.
