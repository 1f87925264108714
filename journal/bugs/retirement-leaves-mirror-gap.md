# A retirement left part of the archive's mirror in the retired region

Covers `retirement-leaves-mirror-gap` and `retiring-added-region-leaves-mirror-gap`.

**Found by** a model that did not write the code. After an aborted and repeated retirement, or that of an added region, a third of the segments had their only mirror in the retired store.

**Cause.** A leader finds the start of the mirror by bisection, which assumes that the target has a suffix of the segments. A region that has been the target before has a prefix, so the search found nothing to send.
The same held for segments that a third region had taken during an outage of the target's store, and a draining region could still take such segments.

**Fix.** After a change of the target, and at the start of any retirement, the leader probes every segment up to the horizon, and sends what is missing. The retirement waits for that pass, and for the segments that it could not send.
A draining region takes no further parts. Recording each segment's mirror region in the catalog would save the probes, but changes a stored format, and would not cover the existing segments.

**Cost.** Two probes per part, three parts at a time, in every region instead of only the one whose target changes. Each replica makes the pass once when it next leads, and again after a restart during the drain.
A segment that neither store can supply now blocks a retirement. While a region drains, an outage of the only other store keeps history on the disk.

**Tests.** `TestMirrorLeavesARegionWhoseRetirementIsRepeated`, `TestMirrorLeavesARetiringRegionThatHasStoodInForTheNext` and `TestDrainingRegionDoesNotStandInForTheNextMirror` fail without the fix.
