package credentials

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"woodhaven.example/escrowdb/internal/base/config"
)

const archiveKeySize = 32

// ArchiveKey encrypts the history that leaves a cluster's nodes.
type ArchiveKey []byte

// ComputeSHA256 returns the hash by which a configuration names the key.
func (k ArchiveKey) ComputeSHA256() string { return fmt.Sprintf("%x", sha256.Sum256(k)) }

// GetArchiveKeyPath returns the file that holds the ArchiveKey of a credentials directory.
func GetArchiveKeyPath(directory string) string { return filepath.Join(directory, "archive.key") }

// ReadArchiveKey returns the key in directory. It must have expectedSHA256, unless that is empty.
func ReadArchiveKey(directory, expectedSHA256 string) (ArchiveKey, error) {
	path := GetArchiveKeyPath(directory)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the archive key: %w", err)
	}
	key, err := hex.DecodeString(strings.TrimSpace(string(content)))
	if err != nil || len(key) != archiveKeySize {
		return nil, fmt.Errorf("%s is malformed, expected %d hexadecimal digits", path, 2*archiveKeySize)
	}
	if expectedSHA256 != "" && ArchiveKey(key).ComputeSHA256() != expectedSHA256 {
		return nil, fmt.Errorf("%s does not match archive.key_sha256; install this cluster's key", path)
	}
	return key, nil
}

// EnsureArchiveKey returns the key in directory, and first generates one if there is none.
func EnsureArchiveKey(directory string) (ArchiveKey, error) {
	key, err := ReadArchiveKey(directory, "")
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key = make(ArchiveKey, archiveKeySize)
	_, _ = rand.Read(key) // It never returns an error.
	return key, key.Save(directory)
}

// Save stores the key in a credentials directory.
func (k ArchiveKey) Save(directory string) error {
	return config.WriteFile(GetArchiveKeyPath(directory), fmt.Appendf(nil, "%x\n", k))
}
