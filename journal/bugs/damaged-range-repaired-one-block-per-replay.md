# Damaged history was repaired at one block per replay

**Found by** a model that did not write the code, testing disks.

**Symptom.** 2 MiB of damage after the last image cost hundreds of suspensions, and stopped a shard for a minute.

**Cause.** A reader reports the first damaged block. The replica fetched that one, replayed, and failed at the next.

**Fix.** A suspended replica verifies the file from there on, until 16 MiB in a row are intact, and fetches every damaged run before it resumes. It fetches no intact block, which might be
damaged on both peers. Each suspension reads up to 16 MiB more.

**Test.** `TestDamagedBlocksAreRepairedInOneSuspension`.
