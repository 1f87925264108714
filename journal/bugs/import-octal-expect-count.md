# `--expect-count` is read as octal

- **Found by** a model that did not write the code, testing the command line.
- **Symptom.** With `--expect-count 00000010`, a file of 8 rows was imported, and one of 10 rejected.
- **Cause.** pflag parses integers with base 0.
- **Fix.** The flag is parsed in base 10.
- **Test.** `TestExpectedCountIsDecimal`.
