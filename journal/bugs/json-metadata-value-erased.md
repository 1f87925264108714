# The JSON encoder erases a metadata value

- **Found by** a model that did not write the code, testing access and clients.
- **Symptom.** With the key `card"status` before `reason`, the value `none` was returned as the empty string.
- **Cause.** The replacement that renders the reason `none` as `""` could start at an escaped quote inside a string.
- **Fix.** The pattern starts with the comma before the key. Inside a string, a backslash would lie between the two.
- **Test.** `TestEmptyReasonLeavesMetadataUnchanged`.
