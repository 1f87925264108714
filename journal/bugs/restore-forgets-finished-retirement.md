# A restore of the successor forgot a finished retirement

**Found by** a model that did not write the code. A partition began just as `retire-region` sent the state `retired`, so only the successor got it. That confirmed a deposit with the retired prefix, and then lost its disks.
The replay omitted the deposit, and with a backup its retry paid twice.

**Cause.** The successor acted on a state that no other region had. `restore` takes the peers' configuration, in which the region was still sealed, and so gave its IDs back to it.

**Fix.** The command stores the state on a majority of the coordinator of each other region, the retired one included, before it sends it to the successor. A successor that learns it earlier has it from one of those.
`restore` also takes the end of the same retirement from `--config`, which covers a command of the previous release.

**Not built.** A further state between `sealed` and `retired`, which all regions commit first. It would also cover the loss of the successor together with the one region that has passed the state on, inside that window,
but every use of the final timestamp would have to know it.

**Cost.** The pause of the retired region's IDs lasts up to two more round trips of the command per region.

**Tests.** `TestSuccessorTakesOverOnlyAfterAnotherRegionHasStoredThat` fails without the order, and `TestStoredConfigurationFinishesOnlyTheSameRetirement` covers `--config`.
