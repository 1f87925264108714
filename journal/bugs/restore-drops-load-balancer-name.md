# A restore of all regions dropped the load balancer's name from the certificates

- **Found by** a model that did not write the code, with a `--credentials` directory that had only `archive.key`, as the runbook says.
- **Cause.** The names were only in `credentials/load-balancers.txt`, and a missing file counted as an empty list.
- **Fix.** `backup` copies that file from its credentials directory, and `restore` reads it from its sources too. It prints the names that the new certificates have.
- **Limit.** A backup of an earlier release, or from a machine whose `credentials/` lacks the file, has no names. Storing them in `cluster.json` would cover the second case, but `certificate reissue` works without a running cluster.
- **Test.** `TestRestoredCertificatesNameTheLoadBalancersOfTheBackup`. The test of the copy in `backup` is only a reproduction on real processes.
