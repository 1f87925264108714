# One unreadable object of a mirror stopped that mirror's scrub

- **Found by** a model that did not write the code, testing the archive.
- **Symptom.** A store answered 500 to the reads of one object of a mirror. It was never rewritten, a later gap in the mirror stayed, and the history of that segment answered 503 once its own store had lost it.
- **Cause.** A replica sent no reply after a read error other than damage. The sender took that for an outage, and the part stayed at the head of its queue.
- **Fix.** After such an error, the replica reads a name that is never used. If the store answers that, the part counts as missing, and is sent again. If three writes of it cannot be read back, the scrub goes on,
  and returns to its segment later. A part of a local segment still keeps that from being deleted, with an alarm.
- **Cost.** A second read after each failed one. A transient error can make a region send a part again.
- **Test.** `TestUnreadablePartOfAMirrorDoesNotStopItsScrub`.
