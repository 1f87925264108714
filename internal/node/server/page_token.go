package server

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/wire"
)

// A page token or feed cursor is URL-safe base64 of the region's index (1 byte), a payload, and a hash of both with
// the cluster's ID and the token's scope, which describes what it pages through.
const tokenHashSize = 8

func (c *Converter) formatToken(payload []byte, scope string) string {
	data := append([]byte{byte(c.region)}, payload...)
	hash := xxhash.Sum64(fmt.Appendf(nil, "%s/%s/%s", data, c.cluster.ID, scope))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint64(data, hash))
}

func (c *Converter) parseToken(field, text, scope string) (payload []byte, err error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) <= 1+tokenHashSize || int(data[0]) >= len(c.cluster.Regions) {
		return nil, newFieldError(field, text, "expected the next_%s of an earlier response", field)
	}
	if region := int(data[0]); region != c.region {
		return nil, newFieldError(field, text, "it is valid in region %s only, and this is region %s",
			c.cluster.Regions[region].Name, c.cluster.Regions[c.region].Name)
	}
	payload = data[1 : len(data)-tokenHashSize]
	if text != c.formatToken(payload, scope) {
		return nil, newFieldError(field, text, "it was not issued for %s", scope)
	}
	return payload, nil
}

// addRestoreCount ties a scope to one history of the region, since a restore reorders and removes an account's postings.
func addRestoreCount(scope string, restoreCount uint64) string {
	if restoreCount == 0 {
		return scope
	}
	return fmt.Sprintf("%s after restore %d", scope, restoreCount)
}

// formatListingToken returns the page token of a listing of an account's postings.
func (c *Converter) formatListingToken(payload []byte, scope string) string {
	return c.formatToken(payload, addRestoreCount(scope, c.cluster.Regions[c.region].Restore.Count))
}

func (c *Converter) parseListingToken(text, scope string) ([]byte, error) {
	region := &c.cluster.Regions[c.region]
	payload, err := c.parseToken("page_token", text, addRestoreCount(scope, region.Restore.Count))
	for count := uint64(0); err != nil && count < region.Restore.Count; count++ {
		if _, err := c.parseToken("page_token", text, addRestoreCount(scope, count)); err == nil {
			return nil, status.Errorf(codes.FailedPrecondition,
				"page_token was issued before a restore of region %s; start again from the first page", region.Name)
		}
	}
	return payload, err
}

func getEntriesScope(request *wire.Request) string {
	if request.NewestFirst {
		return fmt.Sprintf("account %q with newest_first", request.Account)
	}
	return fmt.Sprintf("account %q", request.Account)
}

// formatPageToken returns "" for pageStart 0, which follows the last page.
func (c *Converter) formatPageToken(request *wire.Request, pageStart uint64) string {
	if pageStart == 0 {
		return ""
	}
	return c.formatListingToken(binary.AppendUvarint(nil, pageStart), getEntriesScope(request))
}

func (c *Converter) parsePageToken(request *wire.Request, text string) (pageStart uint64, err error) {
	if text == "" {
		return 0, nil
	}
	payload, err := c.parseListingToken(text, getEntriesScope(request))
	pageStart, _ = binary.Uvarint(payload)
	return pageStart, err
}
