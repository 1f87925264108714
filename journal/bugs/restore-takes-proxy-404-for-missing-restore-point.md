# A proxy's 404 made `restore` ignore the restore points

- **Found by** a model that did not write the code, with a mock of S3 behind an ingress that had no backend for one second.
- **Symptom.** `restore` found no restore point, fenced the old disks and exited with 0. It kept 1,500 of 6,000 confirmed deposits.
- **Cause.** `gcerrors.NotFound` stood for a missing object. The AWS SDK derives the code `NotFound` from the status of a response without an S3 error body.
- **Fix.** In S3, only the code `NoSuchKey`, or `AccessDenied` around a successful read of the [probe](s3-missing-key-403.md), proves that an object is missing. The restore now fails, and its repetition kept 5,982 deposits,
  which is all that the restore point had.
- **The other users of that error.** The search for restore points, the repair of segments, the mirror and the store's alarm all get it from `Bucket.GetRange`, so the fix is there. Reading that showed four more ways to the same loss:

  | Response | Was taken for | Now |
  | --- | --- | --- |
  | A proxy's own page with the status 200 or 206 | A damaged object, and so an interrupted upload of a restore point | An outage, unless it has a `Content-Range` and is no text |
  | A missing file of the credentials, such as a web identity token, whose error wraps `os.ErrNotExist` | A missing object | An outage |
  | `ObjectNotInActiveTierError` | A missing object | An outage |
  | A 404 for the `HEAD` that precedes a deletion | A deleted object | A `GET` must confirm it |
- **The first fix missed a page for a later range.** `GetRange` recognized a page only once it failed authentication. For an offset beyond the page's length it authenticated nothing, and returned no bytes and no error,
  which the cache takes for damage. With a mock that answered `200` and a page for one second, to the reads above offset 0, `restore` again exited with 0 and kept 1,500 of 6,000 deposits. Such a response is now checked too.
  A `307` to a page in another bucket lost the same deposits, since that bucket answers a later range with `InvalidRange`. Only the object's size, from one more request, now proves its end. Authenticating
  its first page instead was built first, and still lost them when only the later ranges were redirected. `NoSuchKey` proves nothing after a redirect to another key.
- **Cost.** One more request to delete a missing object. A server that omits `NoSuchKey`, which the S3 API prescribes, counts as down for a missing object.
- **Tests.** `TestResponseOfAProxyIsAnOutage` (7 of its 10 cases failed before, and three more with a later offset or a redirect), `TestOnlyTheSizeOfAnObjectProvesItsEnd`, `TestMissingCredentialFileIsAnOutage` and `TestStoreProvesAMissingOrDamagedObject`.
