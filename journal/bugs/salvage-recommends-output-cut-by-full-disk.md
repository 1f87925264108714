# `salvage` recommended a copy that a full output disk had cut short

- **Found by** a model that did not write the code, with a small tmpfs as the output.
- **Symptom.** The command said to pass its output to `restore`, which kept 900 of the 1,600 deposits of an intact disk, and fenced that disk.
- **Cause.** Every error after the first copied byte counted as damage of the source. Only the salvage of `restore-node` asked whether the cause was avoidable, from a list of error numbers without `EFBIG` and `EIO`.
- **Fix.** Errors are classified by where they occur: every write of the output, and the copy of a read-only disk, wraps a sentinel. After an avoidable error both commands delete the output, and `salvage` asks for a repetition.
  From cluster version 7, the manifest has `is_partial` from the start of a salvage until it ends without an error, and `restore` warns about such a source.
- **Rejected.** A longer list of error numbers cannot tell an `EIO` of the output from one of the source.
- **Cost.** One more write of the manifest. The field needs version 7, since the previous release would take it for a checksum mismatch.
- **Tests.** `TestSalvageDeletesAnOutputThatItCannotWrite`. The simulator's salvage tests check the warning.
