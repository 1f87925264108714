// Package escrowdbv1 has the messages and the service of the public API.
package escrowdbv1

import "google.golang.org/grpc/status"

// FindErrorDetails returns the details of the gRPC status in err, or nil.
func FindErrorDetails(err error) *ErrorDetails {
	for _, detail := range status.Convert(err).Details() {
		if details, isErrorDetails := detail.(*ErrorDetails); isErrorDetails {
			return details
		}
	}
	return nil
}
