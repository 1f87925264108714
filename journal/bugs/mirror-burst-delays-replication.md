# The mirror's bursts delay replication on a narrow link

- **Found by** a model that did not write the code, testing this release's fixes.
- **Symptom.** On a healthy link of 4 Mbit/s, the replication lag rose from 1 s to 5.7 s.
- **Cause.** Every shard wrote 12 parts at once after a seal. Parts that queued for 2 s were sent again, also by both followers.
- **Fix.** A shard starts with one write in flight, adds one after each write that has not queued, and halves that number otherwise. A follower takes over only after 4 s without any progress.
- **Cost.** On that link the lag still reaches 2.0 s after a seal. The mirror itself raised the traffic between two regions from 96 to 156 bytes per payment. A link that cannot carry that keeps history on the disks.
- **Test.** `TestWritesThatQueueOnTheLinkShrinkTheWindow` covers only the window's rule. The lag was measured on real processes.
