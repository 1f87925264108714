# One logged request above 512 KiB made `replay` refuse the whole record

- **Found by** a model that did not write the code, reading `replay`.
- **Cause.** The limit on a line assumed a request that the API accepts, but a client logs it before it is sent.
- **Fix.** A line may have 16 MiB. A longer one still gets an error that names it.
- **Test.** `TestRequestThatWasRejectedForItsSizeIsDropped`.
