# `statement.csv` does not prefix references such as `$100`

- **Found by** a model that did not write the code, testing access and clients.
- **Symptom.** `$100`, `€5`, `,5`, `TRUE` and `Jan 5` had no apostrophe.
- **Cause.** Only the first byte was compared with a list.
- **Fix.** Every reference that does not start with a letter is prefixed, as are Booleans, amounts after a short currency name, and dates that start with an English month. No spreadsheet was run. One that splits this comma-separated file at `;` still splits inside a reference, which no quoting prevents.
- **Test.** `TestProtectTextCoversOtherLocales`.
