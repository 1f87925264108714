# Open: a region that is restored without its third host does not start

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** In the default layout, `us-3` and `us-witness` share a host. After `restore us --on-nodes --skip-node us-3,us-witness`, the other two nodes wait for a witness, with an alarm, although all other regions are up.
- **Cause.** A disk needs matching records from both peers, or from one witness outside its group. Only the restored disks have records of each other, so only one peer can vouch.
- **Why it is open.** Exempting a restored disk that has never started would also pass a copy of it that is put back later, as in [the loss of the third host](third-host-disk-loss-stops-restart.md).
  A restore could give the other regions' witnesses the new disks' first positions. That changes the check which prevents lost payments, and was not tried.
- **Test.** `TestRestoreWithoutTheThirdHost` has the start as an expected failure, and then shows that `--skip-witness-check` works.
