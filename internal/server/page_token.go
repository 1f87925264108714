package server

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A page token is URL-safe base64 of the region's index (1 byte), page_start (8 bytes), and a hash (8 bytes) of both
// with the cluster's ID and the account's ID.
const pageTokenSize = 17

// formatPageToken returns "" for pageStart 0, which follows the last page.
func (c *Converter) formatPageToken(account string, pageStart uint64) string {
	if pageStart == 0 {
		return ""
	}
	data := binary.LittleEndian.AppendUint64([]byte{byte(c.region)}, pageStart)
	hash := xxhash.Sum64(fmt.Appendf(nil, "%s/%s/%s", data, c.cluster.ID, account))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint64(data, hash))
}

func (c *Converter) parsePageToken(account, text string) (pageStart uint64, err error) {
	if text == "" {
		return 0, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != pageTokenSize || int(data[0]) >= len(c.cluster.Regions) {
		return 0, newFieldError("page_token", text, "expected the next_page_token of an earlier response")
	}
	if region := int(data[0]); region != c.region {
		return 0, newFieldError("page_token", text, "it is valid in region %s only, and this is region %s",
			c.cluster.Regions[region].Name, c.cluster.Regions[c.region].Name)
	}
	pageStart = binary.LittleEndian.Uint64(data[1:])
	if text != c.formatPageToken(account, pageStart) {
		return 0, newFieldError("page_token", text, "it was not issued for account %q", account)
	}
	return pageStart, nil
}
