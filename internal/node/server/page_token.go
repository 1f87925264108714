package server

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// A page token or feed cursor is URL-safe base64 of the region's index (1 byte), a payload, and a hash of both with
// the cluster's ID and the token's scope, which describes what it pages through. After a restore of all regions, the first byte
// has hasHistoryIDBit, and the history ID precedes the payload.
const tokenHashSize, hasHistoryIDBit = 8, 0x80

// tokenIssuer is the region and the history of a token.
type tokenIssuer struct {
	region    int
	historyID uint64
}

func (c *Converter) formatToken(payload []byte, scope string) string {
	return c.formatTokenOf(tokenIssuer{c.region, c.getServedCluster().GetHistoryID()}, payload, scope)
}

func (c *Converter) formatTokenOf(issuer tokenIssuer, payload []byte, scope string) string {
	data := []byte{byte(issuer.region)}
	if issuer.historyID != 0 {
		data = binary.AppendUvarint([]byte{byte(issuer.region) | hasHistoryIDBit}, issuer.historyID)
	}
	data = append(data, payload...)
	hash := xxhash.Sum64(fmt.Appendf(nil, "%s/%s/%s", data, c.cluster.ID, scope))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint64(data, hash))
}

// splitToken does not verify the hash.
func (c *Converter) splitToken(text string) (issuer tokenIssuer, payload []byte, isWellFormed bool) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) <= 1+tokenHashSize {
		return issuer, nil, false
	}
	issuer.region, payload = int(data[0]&^hasHistoryIDBit), data[1:len(data)-tokenHashSize]
	if issuer.region >= len(c.getRunningCluster().Regions) {
		return issuer, nil, false
	}
	if data[0]&hasHistoryIDBit != 0 {
		var size int
		issuer.historyID, size = binary.Uvarint(payload)
		payload = payload[max(0, size):]
	}
	return issuer, payload, true
}

func (c *Converter) parseToken(field, text, scope string) ([]byte, error) {
	cluster := c.getRunningCluster()
	issuer, payload, isWellFormed := c.splitToken(text)
	if !isWellFormed {
		err := newFieldError(field, text, "expected the next_%s of an earlier response", field)
		if issuer.region >= len(cluster.Regions) && issuer.region < config.MaxRegions {
			err = dependOnRegions(err, cluster)
		}
		return nil, err
	}
	if regions := c.getRunningCluster().Regions; issuer.region != c.region {
		return nil, newFieldError(field, text, "it is valid in region %s only, and this is region %s", regions[issuer.region].Name, regions[c.region].Name)
	}
	// The hash of a discarded history covers a restore count that the configuration may lack.
	if issuer.historyID != c.getServedCluster().GetHistoryID() {
		return nil, status.Errorf(codes.FailedPrecondition, "%s was issued before a restore of all regions", field)
	}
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
	return c.formatToken(payload, addRestoreCount(scope, c.getServedCluster().Regions[c.region].Restore.Count))
}

func (c *Converter) parseListingToken(text, scope string) ([]byte, error) {
	region := &c.getServedCluster().Regions[c.region]
	payload, err := c.parseToken("page_token", text, addRestoreCount(scope, region.Restore.Count))
	for count := uint64(0); err != nil && count < region.Restore.Count; count++ {
		if _, err := c.parseToken("page_token", text, addRestoreCount(scope, count)); err == nil {
			return nil, status.Errorf(codes.FailedPrecondition,
				"page_token was issued before a restore of region %s; start again from the first page", region.Name)
		}
	}
	if err != nil {
		if _, err := c.parseToken("page_token", text, addRestoreCount(scope, region.Restore.Count+1)); err == nil {
			return nil, status.Errorf(codes.Unavailable, "page_token was issued after a restore of region %s that this node does not know of yet", region.Name)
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
