package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"woodhaven.example/escrowdb/internal/base/jsonerror"
	"woodhaven.example/escrowdb/internal/base/version"
)

// A file has oldestFormatVersion at version.Oldest, and the next format at each later cluster version. An earlier release then reports
// version.ErrUnsupported instead of an unknown field. Earlier formats are only read.
const (
	oldestFormatVersion = 4
	formatVersion       = oldestFormatVersion + version.Latest - version.Oldest
)

// ErrFileLocked reports that a node has not stored a change, and that the call can be repeated.
var ErrFileLocked = errors.New("another process holds the lock")

type clusterFile struct {
	FormatVersion int `json:"format_version"`
	Cluster
	// IssuedTokensDigest shows an edit of IssuedTokens without the previous file. Files have it from format 3.
	IssuedTokensDigest uint64 `json:"issued_tokens_digest,omitempty,string"`
	// HasPermanentAdmin shows the deletion of the last admin token without the previous file. Files have it from format 4.
	HasPermanentAdmin bool `json:"has_permanent_admin,omitempty"`
}

func (f *clusterFile) hashIssuedTokens() uint64 { return hashValues(strings.Join(f.IssuedTokens, " ")) }

// Load reads and validates a configuration file. Unknown fields are errors.
func Load(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster configuration: %w", err)
	}
	cluster, err := parseStoredFile(path, content)
	if err == nil {
		cluster.recordEdits()
	}
	return cluster, err
}

// parseStoredFile leaves the edits in content unstamped.
func parseStoredFile(path string, content []byte) (*Cluster, error) {
	file, err := parseFile(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.IssuedTokensDigest != 0 && file.IssuedTokensDigest != file.hashIssuedTokens() {
		return nil, fmt.Errorf("%s: issued_tokens was edited, so a deleted token could stay valid; undo that, or edit a new export", path)
	}
	if file.HasPermanentAdmin && !file.hasPermanentAdmin() {
		return nil, fmt.Errorf("%s: an edit has removed %w", path, ErrLastAdmin)
	}
	return &file.Cluster, nil
}

// Parse decodes and validates the content of a configuration file.
func Parse(content []byte) (*Cluster, error) {
	file, err := parseFile(content)
	if err != nil {
		return nil, err
	}
	file.recordEdits()
	return &file.Cluster, nil
}

func parseFile(content []byte) (*clusterFile, error) {
	if err := CheckFormatVersion(content, formatVersion); err != nil {
		return nil, err
	}
	var file clusterFile
	if err := DecodeJSON(content, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion == 1 {
		file.migrateFromFormat1()
	}
	file.ClusterVersion = file.GetClusterVersion()
	return &file, file.Validate()
}

// HasOutdatedFormat reports whether content is the file of a cluster below version.Oldest, to which Parse raises it.
func HasOutdatedFormat(content []byte) bool {
	return CheckFormatVersion(content, oldestFormatVersion-1) == nil
}

// CheckFormatVersion returns version.ErrUnsupported if content is a JSON object whose format_version is not from 1 to
// newestVersion. It reads no other field, since those of an unknown format may not decode.
func CheckFormatVersion(content []byte, newestVersion uint32) error {
	var header struct {
		FormatVersion uint32 `json:"format_version"`
	}
	if json.Unmarshal(content, &header) == nil {
		return version.Range{Min: 1, Max: newestVersion}.Check("format_version", header.FormatVersion)
	}
	return nil
}

// Encode returns the region in the form that Cluster.ReplaceRegion reads.
func (r *Region) Encode() []byte { return encodeJSON(r) }

// ReplaceRegion returns a validated copy of c with an encoded region, and with a Version of at least minimumVersion.
// It includes the effect of the region's decision, and fails with ErrDecisionMissing if c lacks an earlier one.
func (c *Cluster) ReplaceRegion(index int, encoded []byte, minimumVersion uint64) (*Cluster, error) {
	var region Region
	if err := DecodeJSON(encoded, &region); err != nil {
		return nil, err
	}
	next, err := c.IncludeDecision(region.Decision)
	if err != nil {
		return nil, err
	}
	next = next.Clone()
	next.Version, next.Regions[index] = max(next.Version, minimumVersion), region
	next.CommitSplit(next.Regions[index].ShardCount)
	return next, next.Validate()
}

func encodeJSON(value any) []byte {
	content, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode the cluster configuration: %v", err))
	}
	return content
}

// DecodeJSON decodes one JSON value into target. Unknown fields and trailing data are errors.
func DecodeJSON(content []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("decode JSON: %w", jsonerror.Explain(content, err))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the JSON object")
	}
	return nil
}

// Save validates the configuration and writes it to path with WriteFile.
func (c *Cluster) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	return WriteFile(path, c.Encode())
}

// Encode returns the content of the configuration file.
func (c *Cluster) Encode() []byte {
	file := clusterFile{FormatVersion: oldestFormatVersion, Cluster: *c.Clone(), HasPermanentAdmin: c.hasPermanentAdmin()}
	file.IssuedTokensDigest = file.hashIssuedTokens()
	file.FormatVersion += int(c.GetClusterVersion() - version.Oldest)
	content, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("encode the cluster configuration: %v", err))
	}
	return append(content, '\n')
}

// WriteFile atomically and durably replaces a configuration or credential file. The file's mode is 0600.
func WriteFile(path string, content []byte) error {
	return ReplaceFile(path, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// ReplaceFile is WriteFile for the output of write. It leaves path unchanged if that fails.
func ReplaceFile(path string, write func(output io.Writer) error) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = errors.Join(write(temporary), temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(temporary.Name())))
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
