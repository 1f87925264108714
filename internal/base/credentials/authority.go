package credentials

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/config"
)

// HashAuthority returns the value of config.Restore.AuthoritySHA256 for the content of ca.pem. It covers every
// certificate in the file, since a node trusts them all.
func HashAuthority(authorityPEM []byte) string {
	hash := sha256.New()
	for block, rest := pem.Decode(authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		hash.Write(block.Bytes)
	}
	return hex.EncodeToString(hash.Sum(nil))
}

func checkAuthority(restore config.Restore, authorityPEM []byte, directory string) error {
	if restore.AuthoritySHA256 != "" && restore.AuthoritySHA256 != HashAuthority(authorityPEM) {
		return fmt.Errorf("%s in %s holds a certificate authority that a restore has replaced; install the credentials that it wrote",
			caCertificateFile, directory)
	}
	return nil
}
