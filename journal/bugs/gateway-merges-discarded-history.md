# A gateway's old `cluster.json` brought back the changes of a discarded history

- **Found by** a model that did not write the code, following the runbook for all regions, which gave the gateways only new credentials.
- **Symptom.** The restored nodes merged the gateway's file. A region that had retired after the backup was retired again, with its rights, so no replay could run. A token from after the backup was valid again.
- **Cause.** `Cluster.Merge` ordered only the memberships by their restores. Lifecycles, added regions, the shard count and tokens were merged across histories.
- **Fix.** Of two configurations with different history IDs, the later one is kept, and the other contributes only its revocations and its list of changes. With `--keep-credentials`, its tokens stay valid too. The runbook names the gateways' file.
- **Cost.** Other settings from after the backup, such as the rights policy, no longer return through a gateway.
- **Test.** `TestMergeTakesOnlyRevocationsFromADiscardedHistory`.
