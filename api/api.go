// Package api holds the OpenAPI document that is generated from escrowdb/v1/ledger.proto and openapi.yaml.
package api

import _ "embed"

//go:generate go -C ../tools run ./protogen

// OpenAPIDocument describes the JSON routes, in OpenAPI 3.0.
//
//go:embed escrowdb.openapi.json
var OpenAPIDocument []byte
