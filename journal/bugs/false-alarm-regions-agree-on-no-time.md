# A node that led nothing lost the agreed time when one region of five was cut off

**Found by** a model that did not write the code. An added node raised "the regions agree on no time" during a long copy, although four regions reached each other and all clocks were right.

**Cause.** Such a node exchanges clocks only with its witnesses and the nodes that it witnesses, which were in two other regions. Without a majority, the alarm compared the clock with the timestamp of the snapshot that it was copying.

**Fix** (version 7). A node that hears a majority itself passes its bounds on within the region. A node without one adopts them for 2 s, widened by the round trip and under the same limit of 750 ms. Adopted bounds are not passed on, so they end with their source.
An exchange with every region would have needed no new field, but a connection from each node to each region.

**Test.** `TestNodeAdoptsTheMajorityOfAPeerOfItsRegion`.

**Cost.** Up to 17 bytes in a clock exchange within a region, of which two nodes have at most 20 a second.
