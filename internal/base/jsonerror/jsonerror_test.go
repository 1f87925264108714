package jsonerror

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExplainNamesThePositionAndTheExpectedForm(t *testing.T) {
	for content, expected := range map[string]string{
		``:                            `line 1, column 1: the text ends, expected a complete JSON object`,
		`{"name":`:                    `line 1, column 9: the text ends, expected a complete JSON object`,
		"{\n  name: 1}":               `line 2, column 3: unexpected "name: 1}", expected one JSON object`,
		`{} x`:                        `line 1, column 4: unexpected "x", expected one JSON object`,
		`[]`:                          `the text is a JSON array, expected a JSON object`,
		`{"name": 1}`:                 `line 1, column 11: name is a JSON number, expected a string`,
		`{"nodes": {}}`:               `line 1, column 12: nodes is a JSON object, expected an array`,
		`{"nodes": [{"port": 1e9}] }`: `line 1, column 24: nodes.port is a JSON number 1e9, expected an integer from 0 to 65535`,
	} {
		var target struct {
			Name  string `json:"name"`
			Nodes []struct {
				Port uint16 `json:"port"`
			} `json:"nodes"`
		}
		require.EqualError(t, Explain([]byte(content), json.Unmarshal([]byte(content), &target)), expected)
	}
}
