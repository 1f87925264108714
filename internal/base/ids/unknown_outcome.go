package ids

// UnknownOutcomePrefix starts the message of an UNAVAILABLE for a write whose ID a restore has left without an outcome. Only an
// operator can change that, so the SDK does not retry.
const UnknownOutcomePrefix = "the outcome is unknown after a restore: "
