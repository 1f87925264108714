# A truncated consistency token is accepted

Partly fixed; the rest is open.

- **Found by** a model that did not write the code, testing session reads.
- **Symptom.** A `VARCHAR(128)` cut a token after its third element. A read with it lacked the deposit that had returned the token.
- **Cause.** Every list of whole elements is a valid token, and the newest element was last.
- **Fix.** Nodes and all three clients put the element with the highest timestamp first. Earlier releases accept any order.
- **Open.** A cut between two elements still drops the older ones, and a cut before the field `a` drops that. A read can then lack a write of theirs that its region has not applied yet.
- **Why no marker helps.** The documented merge joins elements in any order, and deletes `a` to widen one. So the text before a cut is one that a correct application can send, and an end marker would have elements after it. Moving `a` before `t` changes the merge's key.
- **Test.** `TestTruncatedTokenKeepsItsNewestWrite`, with an expected failure for the older elements, and the conformance step "tokens".
- **Cost.** A sort of a token's elements, of which an ordinary payment has one.
