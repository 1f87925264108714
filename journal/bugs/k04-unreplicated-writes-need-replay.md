# Losing a region loses its unreplicated writes, unless clients replay them

- **Found by** a model that read the documents and the journal.
- **Symptom.** After the loss of a region's disks, of two disks of a group, or after `--fence`, confirmed writes that had reached nothing else are missing until a replay.
- **Cause.** A write is confirmed once two replicas of its region have it.
- **Open.** No fix exists within the promises. A cut-off region must confirm payments, so for the whole partition their only copies are in that region, and two disks of three may be the only ones. If those are destroyed, what remains is the same as in a run without the write, so no restore can produce it. A third disk before each confirmation would stop payments at the loss of one node. `--fence` gives up a region's writes because they may have spent money whose record is lost; waiting for that region avoids it. What was not inherent is fixed in the other entries: a restore now uses every disk, backup and restore point that survives.
- **Test.** `TestUnreplicatedWriteSurvivesItsRegionWithoutAReplay`, which is expected to fail.
