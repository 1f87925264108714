# One of two concurrent archive changes is lost

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** A new URL on one side of a partition and a new `--local-history` on the other merged to only one of them.
- **Cause.** One stamp covered all archive settings.
- **Fix.** From cluster version 5, each URL, the history size and the key have a stamp. A change of a URL exits with 1 unless all nodes of that region confirm, since the last step of a move depends on that.
- **Test.** `TestConcurrentArchiveSettingsBothSurvive` and `TestArchiveSettingsConvergeAcrossTheUpgrade`.
- **At version 4** the merge must stay that of `d572b19`, or the nodes would not converge. So `cluster archive` and `cluster apply` change an archive there only if a majority of the nodes answers, which two sides of a partition
  cannot both have (`TestArchiveChangeAtVersion4NeedsAMajority`).
  A running node rejects an edit of the archive in its file there (`TestArchiveEditOfAFileNeedsVersion5`).
- **Failed attempt.** A node also refused to start on such an edit. That [stopped legitimate starts](stored-copy-refuses-applied-file.md), and was undone.
- **Open.** The CLI of `d572b19`, and an edit of the file of a stopped node or of one of that release, can still lose a change. No merge can repair that. Let one side hold (URL B, size 1) and the other (URL A, size 2).
  From the base (A, 1) the right result is (B, 2), and from the base (B, 2) it is (A, 1). That release stores no base, and its history says only "change the archive settings", so both cases give the same two files.
  `TestConcurrentArchiveSettingsBothSurviveAtVersion4` asserts that equality, and is expected to fail. Upgraded nodes could refuse the old CLI, but it sends the change to the old ones too.
- **Closed.** No node runs at version 4 any more ([version-6.md](../version-6.md)). The two guards and their tests are deleted.
