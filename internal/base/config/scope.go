package config

import (
	"fmt"
	"slices"
	"strings"
)

// Scope is the set of API operations that a token permits. The zero Scope permits nothing.
type Scope uint8

// Every scope includes ScopeRead. Releases must sort ScopeRead, ScopeWrite and ScopeAdmin alike, since that orders the tokens.
const (
	ScopeRead Scope = 1
	// ScopePayments moves money between accounts, and places rights.
	ScopePayments = ScopeRead | 1<<1
	// ScopeFunding changes the ledger's total: openings, deposits and withdrawals.
	ScopeFunding = ScopeRead | 1<<2
	ScopeFreezes = ScopeRead | 1<<3
	ScopeWrite   = ScopePayments | ScopeFunding | ScopeFreezes
	ScopeAdmin   = ScopeWrite | 1<<4
)

// ScopeNames and namedScopes have each scope before those that it includes.
var (
	ScopeNames  = []string{"admin", "write", "payments", "funding", "freezes", "read"}
	namedScopes = []Scope{ScopeAdmin, ScopeWrite, ScopePayments, ScopeFunding, ScopeFreezes, ScopeRead}
)

// Allows reports whether a token of scope s may call an operation that requires the given scope.
func (s Scope) Allows(required Scope) bool { return s != 0 && s&required == required }

// splitNames returns the fewest names of scopes within s, and the union of those scopes.
func (s Scope) splitNames() (names []string, union Scope) {
	for index, named := range namedScopes {
		if s.Allows(named) && !union.Allows(named) {
			names, union = append(names, ScopeNames[index]), union|named
		}
	}
	return names, union
}

func (s Scope) isValid() bool {
	_, union := s.splitNames()
	return s != 0 && union == s
}

// String returns the scope as the configuration file has it: names, separated by commas.
func (s Scope) String() string {
	if !s.isValid() {
		return fmt.Sprintf("Scope(%d)", uint8(s))
	}
	names, _ := s.splitNames()
	return strings.Join(names, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s Scope) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Scope) UnmarshalText(text []byte) error {
	var union Scope
	for name := range strings.SplitSeq(string(text), ",") {
		index := slices.Index(ScopeNames, name)
		if index < 0 {
			return fmt.Errorf("scope is %q, expected one or more of %s, separated by commas", text, strings.Join(ScopeNames, ", "))
		}
		union |= namedScopes[index]
	}
	*s = union
	return nil
}
