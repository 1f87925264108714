// Package faultsuite tests the promises on clusters of real processes, under load and faults. Its tests need the build
// tag faultsuite; see docs/testing.md.
package faultsuite
