# `backup` and `restore` failed on a slow link

- **Found by** a model that did not write the code, with a proxy that limits the bandwidth.
- **Symptom.** At 1 Mbit/s no backup finished. At 10 Mbit/s, 8 MB of history took 102 MB of responses.
- **Cause.** A fetch always sent 32 calls of 128 KiB under one timeout of 2 s, and discarded all their data when the first timed out.
- **Fix.** The window starts at one call, at most doubles, and is sized to last 1 s. The timeout of a single call doubles up to 8 s.
- **Cost.** Five more round trips until a stream has its full window. Above 0.67 s of round trip, the window does not grow.
- **Test.** `TestStreamFetchWastesLittleOfASlowLink`.
