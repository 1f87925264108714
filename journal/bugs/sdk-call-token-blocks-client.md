# A foreign timestamp enters the SDK's token (`sdk-call-token-blocks-client`, `sdk-foreign-refusal-blocks-reads`)

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** After one write with a user's token, or one refusal by another region, every default read of the shared client failed until the partition healed.
- **Cause.** The client merged every response token. A node merges the request's token into it, and returns a forwarded refusal before its own region has that timestamp.
- **Fix.** A write does not send a fixed token; the client merges it into the response. Tokens of refusals are not recorded. Merging only the owner's component was rejected: the SDK does not know the order of the regions, and it leaves the second case. A model that did not write the fix then found the same leak through `GetPayment` (`sdk-lookup-token-blocks-client`), whose token is now not recorded if the call had its own.
- **Test.** `TestOnlyConfirmedWritesEnterTheClientsToken`.
