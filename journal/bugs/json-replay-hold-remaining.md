# json-replay-hold-remaining

**Found by** a model that did not write the code, testing the JSON API.

**Symptom.** `POST /v1/writes:replay` returned 400 for a recorded answer with `"reason": ""`, if any write of the call had `hold_remaining`.

**Cause.** `removeEmptyReasons` decoded every member of a write as an object, and left the body unchanged when that failed.

**Fix.** It decodes only `answer`. This costs nothing.

**Test.** `TestJSONReplayAcceptsAnEmptyReasonBesideHoldRemaining`.
