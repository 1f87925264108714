// Package ids defines the syntax of account and payment IDs, and maps accounts to shards.
package ids

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// MaxNameLength is the limit on the part of an ID after its region prefix.
const MaxNameLength = 64

// Split returns the region prefix and the name of id.
func Split(id string) (region, name string) {
	region, name, _ = strings.Cut(id, ".")
	return region, name
}

// ValidateName checks the part of an ID after its region prefix.
func ValidateName(name string) error {
	if name == "" {
		return errors.New("expected <region>.<name>")
	}
	if len(name) > MaxNameLength {
		return fmt.Errorf("name has %d bytes, the limit is %d", len(name), MaxNameLength)
	}
	for _, character := range name {
		// A table, since branches on the class of a random digit are unpredictable.
		if character >= utf8.RuneSelf || (digitValues[character] == invalidDigit && character != '.' && character != '_' && character != '-') {
			return fmt.Errorf("name contains %q, expected only A-Za-z0-9._-", character)
		}
	}
	return nil
}

// GetShard returns the index of the range of hashes that contains accountID, among shardCount equal ranges. That is how clients and tokens
// name a shard. After a split it differs from the shard's number; see ShardMap.
func GetShard(accountID string, shardCount int) int {
	return getRange(xxhash.Sum64String(accountID), shardCount)
}
