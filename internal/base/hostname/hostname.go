// Package hostname gives each DNS name and IP address one spelling.
package hostname

import (
	"errors"
	"net/netip"
	"regexp"
	"strings"

	"golang.org/x/net/idna"
)

var (
	namePattern = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)*[a-z0-9_-]{1,63}$`)
	// numberPattern matches the last label of what inet_aton reads as an IPv4 address, such as 10.1 or 010.0.0.1.
	numberPattern = regexp.MustCompile(`(^|\.)([0-9]+|0x[0-9a-f]*)$`)
	// lookupProfile allows underscores, which container platforms use.
	lookupProfile = idna.New(idna.MapForLookup(), idna.StrictDomainName(false))
)

// Normalize returns an IP address in its canonical form, and a DNS name in lower-case ASCII without a final dot. Its errors start with "expected".
func Normalize(text string) (string, error) {
	if inner, hasBracket := strings.CutPrefix(text, "["); hasBracket && strings.HasSuffix(inner, "]") {
		text = strings.TrimSuffix(inner, "]")
	}
	if address, err := netip.ParseAddr(text); err == nil {
		if address = address.Unmap(); address.IsUnspecified() || address.IsMulticast() {
			return "", errors.New("expected the address of one host")
		}
		return address.String(), nil
	}
	name, err := lookupProfile.ToASCII(text)
	if name = strings.TrimSuffix(name, "."); err != nil || !namePattern.MatchString(name) {
		return "", errors.New("expected a DNS name or an IP address, without a scheme or a port")
	}
	if numberPattern.MatchString(name) {
		return "", errors.New("expected an IPv4 address as four numbers from 0 to 255, without leading zeros")
	}
	return name, nil
}
