# A client that read a statement at 10 KB/s was disconnected

**Found by** a model that did not write the code, on real processes.

**Cause.** Progress was the return of a blocked write, which Linux resumes only once a third of the send buffer is free.

**Fix.** The scan of timeouts also counts a rise of `Bytes_acked`. **Test.** `TestClientThatReadsSlowlyStaysConnected`. **Cost.** One system call a second for each connection with unsent output.
