# The CLI ignored SIGTERM and SIGINT while the reader of its output was stalled

**Found by** a model that did not write the code, on real processes.

**Cause.** A signal only canceled the context, which a blocked write does not observe.

**Fix.** Once a command is interrupted, a write to a pipe or socket fails if 64 KiB take over 2 s. That holds for both outputs of every command. Restoring the default action for a second signal was the other option,
but a supervisor sends only one, and a second Ctrl-C would end `dev` or a node before its handover.

**Test.** `TestInterruptEndsAWriteToAStalledPipe`. **Cost.** A goroutine and a copy per write to a pipe.
