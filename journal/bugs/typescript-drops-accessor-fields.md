# The TypeScript client sent less than its caller gave it

Covers `typescript-drops-accessor-fields` and `typescript-date-becomes-1970`.

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** With a class that has a getter for `matchAnyRegion`, a repeated message paid twice. A `Date` for `time` read the balance of 1970, as final.
- **Cause.** Validation and the spread before the encoder saw only own enumerable properties, while the client read other fields through their getters. A `Date` has none, so it passed as an empty `Timestamp`.
- **Fix.** `copyMessage` replaces the validation. It reads each field of the schema by name, once, and everything else uses its plain copy, the iterators included. It rejects built-in objects, an instance that has no field of its message, and a map that is no plain object.
  The same mistake dropped a member of a `oneof` that was given as a field, as in `{ deposit }` for a replayed operation. That is an error now.
- **Rejected.** Refusing every class instance would break programs whose classes have only own fields. A misspelled getter is still not detected, since it looks like any other member of a class.
- **Tests.** "getters and inherited fields are sent" and "a time that is no Timestamp is not sent", in `outcomes.test.ts`.
- **Cost.** Two copies of a write instead of two validations and a spread; not measured.
