package provision

import (
	"path/filepath"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
)

// GetEndpointsPath returns the path of the operator's endpoints file, which has the admin token.
func GetEndpointsPath(directory string) string { return filepath.Join(directory, "endpoints.json") }

// GetApplicationEndpointsPath returns the path of the endpoints file for applications, which has the write token.
func GetApplicationEndpointsPath(directory string) string {
	return filepath.Join(directory, "application-endpoints.json")
}

// WriteEndpoints saves the operator's endpoints in a directory that Write has filled, and a copy for applications. The
// operator's file is last, so its presence implies the other's.
func WriteEndpoints(directory string, endpoints *client.Endpoints) (err error) {
	application := *endpoints
	if application.Token, err = ReadToken(directory, config.ScopeWrite); err != nil {
		return err
	}
	if err := application.Save(GetApplicationEndpointsPath(directory)); err != nil {
		return err
	}
	return endpoints.Save(GetEndpointsPath(directory))
}
