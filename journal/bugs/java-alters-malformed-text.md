# The Java client sent half of a surrogate pair as "?"

- **Found by** a model that did not write the code, comparing the three clients.
- **Symptom.** A `reference` or `metadata` that was cut inside an emoji was confirmed with other text than the call's. Go and TypeScript rejected it.
- **Cause.** protobuf-java's encoder replaces an unpaired surrogate.
- **Fix.** Such a request is an `InvalidRequestException` that names the field. The same comparison found that Java limited an attempt of `ReplayWrites` to 2 s, unlike the others; it now has the call's timeout.
- **Test.** `OutcomeTest.textThatTheEncoderWouldChangeIsNotSent`.
- **Cost.** One pass over the text fields of each request; not measured.
