# A request that was canceled before the end of its body never ended

**Found by** a model that did not write the code, on real processes. After about 65,100 such cancellations, the node closed the connection.

**Cause.** `cancelStream` read `awaitsBody` in the statement that called the function which clears it. Go leaves that order open. The handler got `Cancel`, never responded, and kept its charge.

**Fix.** Two statements. **Test.** `TestRequestThatIsCanceledBeforeItsBodyEnds`, and `TestChargeReturnsToZeroAfterRandomFrames`. **Cost.** None.
