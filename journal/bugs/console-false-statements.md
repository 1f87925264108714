# The console states what is false

- **Found by** a model that did not write the code, using the console in a browser.
- **Symptom.** A refusal had a false shortfall and cause. A stale payment was shown as current, and on a dev cluster from another region than the selected one. An adjusted hold did not add up. Metadata looked like the ledger's own rows, and could reverse other text. A frozen account, a dead region's hot accounts and an unanswered payment were described wrongly.
- **Cause.** `amount_limit` omits what reachable regions could lend. The payment card had no source or lag of its own. The rest were omissions. The dev console probed paused nodes one after another, so the whole report was late.
- **Fix.** The refusal states only the local share. The payment card names its region, follows the selector, and warns of lag, as does a freeze. A hold shows its total and excess. Metadata has one labelled row, and direction controls are shown as codes. Rates of stale regions are omitted, the probes are concurrent, a 400 decides a repeat, and undecided payments are listed after a reload.
- **Test.** Those of `console_truth_test.go`, one for each symptom.
