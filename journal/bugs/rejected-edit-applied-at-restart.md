# A rejected edit takes effect at the next restart

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** A token's scope was edited without a new `version`. The node rejected that, but ran the file after a restart, spread it, and recorded no history.
- **Cause.** Only a running node knew the previous configuration.
- **Fix.** On a rejection, the node stores its running configuration in a hidden file whose name has the hash of the rejected content, and starts from that while the content is unchanged. An edit of a stopped node takes effect as written, and the changed stamps now give it a history entry; a token that is deleted that way leaves no stamp, and gets none. A permanent copy of the last accepted file was rejected as a design, since it would override the file that a restore of all regions installs. For that reason a file with another restore is exempt. A model that did not write the fix then found that a restore still read the rejected file (`rejected-edit-applied-by-restore`), and that an edit which does not parse kept the node from starting (`invalid-edit-stops-restart`). `restore-node`, `salvage` and `restore --config` now read the accepted one, and every rejection is recorded.
- **Test.** `TestNodeRestartsAfterAnInvalidEditWithLaterChanges`, `TestRestoreOnNodes`, `TestRejectedEditStaysRejectedAfterARestart` and `TestEditOfAStoppedNodeIsInTheHistory`.
