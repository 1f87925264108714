// Package plantedbugs shows that the simulator finds bugs. Each planted bug is a few textual substitutions that
// `go build -overlay` applies, so the production code has no switch for it. See docs/testing.md.
package plantedbugs
