package config

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
	"time"
)

// Token is an API token. Only the hash of its secret is stored.
type Token struct {
	Name  string `json:"name"`
	Scope Scope  `json:"scope"`
	// ExpireTime is when nodes start to refuse the token. Zero means never.
	ExpireTime time.Time `json:"expire_time,omitzero"`
	// SHA256 is the hash of the secret in lower-case hexadecimal. Secrets are random, so a fast unsalted hash suffices.
	SHA256 string `json:"sha256"`
	// Stamp covers the other fields.
	Stamp Stamp `json:"stamp,omitzero"`
	// IsMigrated marks a token from a file of format 1.
	IsMigrated bool `json:"migrated,omitempty"`
}

// ShortHashLength is the number of digits of Token.SHA256 that tell apart the tokens with one name.
const ShortHashLength = 12

func (t *Token) formatIdentity() string {
	return fmt.Sprintf("%q (%.*s)", t.Name, ShortHashLength, t.SHA256)
}

func (t *Token) formatLimits() string {
	if t.ExpireTime.IsZero() {
		return fmt.Sprintf("scope %v", t.Scope)
	}
	return fmt.Sprintf("scope %v until %s", t.Scope, t.ExpireTime.Format(time.RFC3339))
}

// hashSettings has the value of earlier releases for a token without ExpireTime.
func (t *Token) hashSettings() uint64 {
	if t.ExpireTime.IsZero() {
		return hashValues(t.Name, t.Scope, t.IsMigrated)
	}
	return hashValues(t.Name, t.Scope, t.IsMigrated, t.ExpireTime)
}

// AddToken adds a token with a random secret to the configuration, and returns the secret.
func (c *Cluster) AddToken(name string, scope Scope) (secret string) {
	secret = "escrow_" + rand.Text()
	hash := hashSecret(secret)
	c.Tokens = append(c.Tokens, Token{Name: name, Scope: scope, SHA256: string(hash[:])})
	return secret
}

// Authenticate returns the token with the given secret, which may have expired.
func (c *Cluster) Authenticate(secret string) (Token, bool) {
	hash := hashSecret(secret)
	for _, token := range c.Tokens {
		if subtle.ConstantTimeCompare(hash[:], []byte(token.SHA256)) == 1 {
			return token, true
		}
	}
	return Token{}, false
}

func (c *Cluster) indexToken(hash string) int {
	return slices.IndexFunc(c.Tokens, func(token Token) bool { return token.SHA256 == hash })
}

func hashSecret(secret string) (encoded [2 * sha256.Size]byte) {
	hash := sha256.Sum256([]byte(secret))
	hex.Encode(encoded[:], hash[:])
	return encoded
}
