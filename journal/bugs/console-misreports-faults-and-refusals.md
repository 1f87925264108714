# The console misreported four faults and two refusals

**Found by** a model that did not write the code, in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A region whose only gateway was dead was "Degraded", with 0 failures and 93% on time. | Requests are counted at the gateway. | The state "No gateway", in red, and unknown figures |
| "Healthy" while writes failed | The badge ignored the rates. | "Writes failing" after a retryable error in the last 5 s |
| A running witness was listed under "No answer". | A gateway's status counted, which never lists a witness. | Only other nodes count. |
| A missing replica had no name, and slow nodes no order. | | In a region of three nodes, the dot has its node's name and position. In a larger one it names the silent nodes, since only a running node lists its replicas. Slow nodes are worst first. |
| The legs of a refused transaction had no currency. | A refusal stores none. | Each payer's is read. |
| The lookup under a later payer pointed to that same account. | | The message says that a refused transaction is under its first payer. |

**Tests.** `TestConsoleDescribesFaults`, `TestConsoleShowsARefusedTransactionInItsCurrencies` and `TestConsoleCountsGatewaysSeparately`, which expected "Degraded" before. **Cost.** Up to eight reads for a refused transaction.
