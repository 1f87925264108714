# A retirement never ended after a late net change

- **Found by** the simulator.
- **Symptom.** The region stayed sealed, and its IDs got no answer.
- **Cause.** A new leader of the sealed region took a delayed status of its peer, and sent a net change from that old offset. The peer staged it, and waited for a later marker, which a sealed region never adds.
- **Fix.** From the commit of a retirement on, its stream is sent as plain records.
- **Tests.** `TestStoppingRegionCatchesUpWithoutANetChange`.
