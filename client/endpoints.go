package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/jsonerror"
)

// Endpoints is the content of an endpoints file: the addresses of a cluster's nodes and the credentials to call them.
type Endpoints struct {
	// Token is the API's bearer token.
	Token   string                     `json:"token"`
	Regions map[string]RegionEndpoints `json:"regions"`
	// Successors maps the name of each retired region to the region that decides the IDs with its prefix.
	Successors map[string]string `json:"successors,omitempty"`
	// CACertificate is the PEM certificate of the authority that signed the nodes' certificates. If it is empty, the
	// system's roots apply. TLS is used for every address that is not a loopback address, and for a node whose
	// HTTP URL is https.
	CACertificate string `json:"ca_certificate,omitempty"`
	// RevokedCertificates lists the serial numbers of node certificates to refuse. A [Client] that routes to leaders also learns
	// later revocations from the nodes.
	RevokedCertificates []string `json:"revoked_certificates,omitempty"`
}

// RegionEndpoints lists the nodes of one region that serve the API.
type RegionEndpoints struct {
	Nodes []NodeEndpoint `json:"nodes"`
}

// NodeEndpoint holds the addresses of one node.
type NodeEndpoint struct {
	Name string `json:"name"`
	// HTTP is the base URL of the JSON API.
	HTTP string `json:"http"`
	// GRPC is the host:port of the gRPC API.
	GRPC string `json:"grpc"`
	// Gateway marks a node without replicas, which batches the requests of many clients.
	Gateway bool `json:"gateway,omitempty"`
	// DataDir is the node's data directory. Only development clusters set it.
	DataDir string `json:"data_dir,omitempty"`
}

// LoadEndpoints reads and validates the endpoints file at path.
func LoadEndpoints(path string) (*Endpoints, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read endpoints: %w", err)
	}
	endpoints, err := parseEndpoints(content)
	if err != nil {
		return nil, fmt.Errorf("endpoints file %s: %w", path, err)
	}
	return endpoints, nil
}

func parseEndpoints(content []byte) (*Endpoints, error) {
	var endpoints Endpoints
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	if err := json.Unmarshal(content, &endpoints); err != nil {
		return nil, jsonerror.Explain(content, err)
	}
	if err := endpoints.validate(); err != nil {
		return nil, err
	}
	return &endpoints, nil
}

func (e *Endpoints) validate() error {
	if len(e.Regions) == 0 {
		return errors.New("regions is empty, expected at least one region")
	}
	if strings.ContainsFunc(e.Token, func(character rune) bool { return character < ' ' || character > '~' }) {
		return errors.New("token has a line break or another character that no header can carry, expected printable ASCII")
	}
	if err := config.ValidateSerialNumbers(e.RevokedCertificates); err != nil {
		return err
	}
	for _, region := range e.ListRegions() {
		nodes := e.Regions[region].Nodes
		if len(nodes) == 0 {
			return fmt.Errorf("regions.%s.nodes is empty, expected at least one node", region)
		}
		for index, node := range nodes {
			if _, _, err := net.SplitHostPort(node.GRPC); err != nil {
				return fmt.Errorf("regions.%s.nodes[%d].grpc is %q, expected host:port", region, index, node.GRPC)
			}
		}
	}
	return nil
}

// ListRegions returns the names of the regions in lexical order.
func (e *Endpoints) ListRegions() []string {
	return slices.Sorted(maps.Keys(e.Regions))
}

// Save atomically replaces the file at path. The file has mode 0600, because it contains the token.
func (e *Endpoints) Save(path string) error {
	content, err := json.MarshalIndent(e, "", "  ")
	if err != nil {
		return fmt.Errorf("encode endpoints: %w", err)
	}
	return config.WriteFile(path, append(content, '\n'))
}
