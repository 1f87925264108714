# `import` opened 1 for `1,250` if another row had `1250,500`, and 12 for `12,5000`

- **Found by** a model that did not write the code, testing the command line.
- **Symptom.** In rows that omit their empty last cell, three or more decimals became the reference.
- **Cause.** The fix of [k12-import-accepts-split-amount](k12-import-accepts-split-amount.md) knew only one or two decimals. Three digits after a long amount even counted as proof of a column of its own.
- **Fix.** Any digits right after an unquoted amount are an error, unless `--expect-total` decides. The currency's exponent is no bound, since exports often have a fixed number of decimals.
- **A gap** (import-accepts-split-amount-with-suffix, found by a model that tested the fix). A suffix hid the digits: `1,250 ` with a space, `12,50 €`, `1,250.00-` or `1,25E+11`. The rule now covers a number
  with an exponent, or with any suffix that has no digit. Dates and UUIDs still pass. The same test has these cases.
- **Cost.** A real numeric column right after the balance, or one like `12 Main St`, needs that flag, or quoted balances.
- **Test.** The cases "three decimals", "four decimals" and "column of digit groups" of `TestWholeFileIsCheckedBeforeAnyOpening`. The last one expected the import before.
