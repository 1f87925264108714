# A follow-up needs a third region while one store is down

- **Found by** a model that did not write the code, which tested the fix of [capture-takes-voided-duplicate-in-store-outage](capture-takes-voided-duplicate-in-store-outage.md) before its release.
- **Symptom.** The store of `sa` is down, and `eu` is cut off. A capture with `match_any_region` in `sa`, of an archived open hold of `us`, gets 503. So does one in `us` itself, if its store is down and the name is time-ordered.
  The previous release confirms both.
- **Cause.** `askOwners` asks every region if the search has found no hold, also those that the filter has ruled out. And `findOriginal` keeps the unreadable prefixes although its hold has the earliest-copy marker.
- **Fix.** Ask the unreadable prefixes first, and the others only if those have no hold. With the marker, ask at most the prefix of the request's `hold_id`, whose hold without the option would come first.
- **Test.** `TestFollowUpInOneRegionsStoreOutageNeedsNoThirdRegion`, which failed before the fix.
- **Cost.** A second round of lookups if the unreadable prefixes have no original. The finder proposed the fix, and no other tester has seen it.
