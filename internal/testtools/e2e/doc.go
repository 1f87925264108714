// Package e2e tests the escrowdb binary from outside, on clusters of real processes. `go test -short` skips it.
package e2e
