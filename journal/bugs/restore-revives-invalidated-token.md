# A restore makes an invalidated token valid again

- **Found by** a model that did not write the code, testing access and upgrades.
- **Symptom.** After a restore of all regions had replaced the credentials, a region's restore from an older backup distributed a revoked admin token.
- **Cause.** The restore of all regions cannot list the tokens that were created after its backup, and merging an archive's configuration added every unknown token.
- **Fix.** A stored configuration with another certificate authority contributes only its revocations. That covers `--from`, `--config`, `restore-node` and `backup`.
- **Test.** `TestConfigurationFromBeforeARestoreOfAllRegionsAddsNoToken`.
