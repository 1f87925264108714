# The repair of a lost segment flooded a narrow link

- **Found by** a model that did not write the code, testing the archive.
- **Symptom.** A store lost one segment per shard, 5.5 MB of streams. On a healthy link of 10 Mbit/s, the other region sent 244 MB, the repair did not end, and balances lagged by over 40 s.
- **Cause.** A replica requested all chunks of an object at once, repeated each request every 450 ms, and dropped everything after 1.8 s. Every repetition added a full reply to the queue that the replication shares.
  `d572b19` has the same code, but could not start it for a whole segment.
- **Fix.** The chunks have a window, which starts at one, and grows only with replies that come within 450 ms. The time between two requests doubles, and follows the measured duration. A replica keeps asking the peer that answers.
  The parts of a mirror are fetched one at a time. The same case now sends 5.4 MB, and the lag stays below 1 s.
- **Cost.** A repair takes more round trips. A silent peer fails an attempt after 7 s instead of 1.8 s, so the alarm of a lost object is later too.
- **Test.** `TestRepairDoesNotFloodANarrowLink`.
