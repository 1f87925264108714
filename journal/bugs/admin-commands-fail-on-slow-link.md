# `token revoke` fails at every repetition on a slow link

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** With a full history, nine nodes and 10 Mbit/s, every `token` and `cluster` command failed, whatever its `--timeout`, and no node got the revocation.
- **Cause.** All nodes together had 2 s to send and receive the whole configuration over the operator's link.
- **Fix.** A node whose response has begun within 2 s is asked again, for up to two minutes. An upload gets the time that it needs at 1 Mbit/s for all nodes. A silent node still costs 2 s.
- **Cost.** A node that sends its configuration, and then hangs in storing it, delays a command by that time.
- **Test.** `TestConfigurationIsExchangedOverASlowLink`.
