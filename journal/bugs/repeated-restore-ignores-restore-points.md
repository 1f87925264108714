# A repeated restore ignores the restore points of its first attempt

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** After an interruption behind the fence, the second attempt started from an older restore point, and lost writes that the object store had.
- **Cause.** The fence invalidated every restore point with a record above the floor, or all of them after a replacement.
- **Fix.** The limit in the fence lies above the restore points in use, which the rebuilt streams continue. It needs no new field.
- **Test.** `TestRepeatedRestoreKeepsItsRestorePoints`.
