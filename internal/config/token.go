package config

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
)

// Scope is the set of API operations that a token permits. Each scope includes the lower ones.
type Scope uint8

// The scopes, in ascending order. The zero Scope permits nothing.
const (
	ScopeRead Scope = iota + 1
	ScopeWrite
	ScopeAdmin
)

var scopeNames = []string{"read", "write", "admin"}

// Allows reports whether a token of scope s may call an operation that requires the given scope.
func (s Scope) Allows(required Scope) bool { return s.isValid() && s >= required }

func (s Scope) isValid() bool { return s >= ScopeRead && s <= ScopeAdmin }

// String returns the scope's name in the configuration file.
func (s Scope) String() string {
	if !s.isValid() {
		return fmt.Sprintf("Scope(%d)", uint8(s))
	}
	return scopeNames[s-ScopeRead]
}

// MarshalText implements encoding.TextMarshaler.
func (s Scope) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Scope) UnmarshalText(text []byte) error {
	index := slices.Index(scopeNames, string(text))
	if index < 0 {
		return fmt.Errorf("scope is %q, expected read, write or admin", text)
	}
	*s = ScopeRead + Scope(index)
	return nil
}

// Token is an API token. Only the hash of its secret is stored.
type Token struct {
	Name  string `json:"name"`
	Scope Scope  `json:"scope"`
	// SHA256 is the hash of the secret in lower-case hexadecimal. Secrets are random, so a fast unsalted hash suffices.
	SHA256 string `json:"sha256"`
	// Stamp covers the other fields.
	Stamp Stamp `json:"stamp,omitzero"`
	// IsMigrated marks a token from a file of format 1.
	IsMigrated bool `json:"migrated,omitempty"`
}

// AddToken adds a token with a random secret to the configuration, and returns the secret.
func (c *Cluster) AddToken(name string, scope Scope) (secret string) {
	secret = "escrow_" + rand.Text()
	hash := hashSecret(secret)
	c.Tokens = append(c.Tokens, Token{Name: name, Scope: scope, SHA256: string(hash[:])})
	return secret
}

// Authenticate returns the scope of the token with the given secret.
func (c *Cluster) Authenticate(secret string) (Scope, bool) {
	hash := hashSecret(secret)
	for _, token := range c.Tokens {
		if subtle.ConstantTimeCompare(hash[:], []byte(token.SHA256)) == 1 {
			return token.Scope, true
		}
	}
	return 0, false
}

func (c *Cluster) indexToken(hash string) int {
	return slices.IndexFunc(c.Tokens, func(token Token) bool { return token.SHA256 == hash })
}

func hashSecret(secret string) (encoded [2 * sha256.Size]byte) {
	hash := sha256.Sum256([]byte(secret))
	hex.Encode(encoded[:], hash[:])
	return encoded
}
