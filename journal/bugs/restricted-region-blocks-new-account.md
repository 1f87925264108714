# A restricted region rejects IDs on an account that was opened after the restore (open)

- **Found by** a model that did not write the code, with `open --accept-unreplayed` and 1,200 unreplayed deposits.
- **Symptom.** Deposits and a freeze of a new account got `awaiting_replay` at every retry, unless their IDs were time-ordered.
- **Cause.** The check for a summarized ID looks only at the name, and the digest of so many names matches almost every one.
- **Open.** No fix was attempted. Exempting every later account would be wrong: an unreplayed refusal with `account_not_found` could then be confirmed. It is right only for a period whose unreplayed writes are all payments.
  The apply rule would also need each account's opening time, which the account table lacks and which may be archived.
- **Test.** `TestRestrictedRegionTakesAnyIDOnAnAccountFromAfterTheRestore` is expected to fail.
