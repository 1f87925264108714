package objectstore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const (
	keySize = 32
	// pageOverhead is the size of a page's nonce and tag.
	pageOverhead   = 12 + 16
	storedPageSize = archive.PageSize + pageOverhead
)

// objectCipher encrypts each page of an object separately with AES-256-GCM, so a range read needs only its own pages.
//
// The key is derived from the object's name. That binds the pages to the name, and keeps the number of random nonces per key
// far below GCM's limit of 2^32. A page also authenticates its index and whether it is the last, which detects truncation.
type objectCipher struct{ aead cipher.AEAD }

func newObjectCipher(key []byte, name string) objectCipher {
	objectKey := mustSucceed(hkdf.Expand(sha256.New, key, "escrowdb object 1 "+name, keySize))
	return objectCipher{mustSucceed(cipher.NewGCMWithRandomNonce(mustSucceed(aes.NewCipher(objectKey))))}
}

// mustSucceed is for constructors that fail only for an invalid keySize.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encodeAdditionalData(pageIndex, lastPageIndex int) []byte {
	return fmt.Appendf(nil, "%d %t", pageIndex, pageIndex == lastPageIndex)
}

// encryptObject returns at least one page.
func (c objectCipher) encryptObject(data []byte) []byte {
	lastPageIndex := max(len(data)-1, 0) / archive.PageSize
	stored := make([]byte, 0, len(data)+(lastPageIndex+1)*pageOverhead)
	for pageIndex := range lastPageIndex + 1 {
		size := min(len(data), archive.PageSize)
		stored, data = c.aead.Seal(stored, nil, data[:size], encodeAdditionalData(pageIndex, lastPageIndex)), data[size:]
	}
	return stored
}

// decryptPages decrypts consecutive pages from pageIndex on. lastPageIndex is that of the whole object.
func (c objectCipher) decryptPages(stored []byte, pageIndex, lastPageIndex int) (data []byte, err error) {
	data = make([]byte, 0, len(stored))
	for page := range slices.Chunk(stored, storedPageSize) {
		if data, err = c.aead.Open(data, nil, page, encodeAdditionalData(pageIndex, lastPageIndex)); err != nil {
			return nil, fmt.Errorf("page %d is damaged or was encrypted with another key: %w", pageIndex, storage.ErrCorrupt)
		}
		pageIndex++
	}
	return data, nil
}

// Encrypt returns data as a Bucket stores it under name.
func Encrypt(key []byte, name string, data []byte) []byte {
	return newObjectCipher(key, name).encryptObject(data)
}

// Decrypt inverts Encrypt. The error wraps storage.ErrCorrupt.
func Decrypt(key []byte, name string, stored []byte) ([]byte, error) {
	if len(stored) == 0 {
		return nil, fmt.Errorf("it has no page: %w", storage.ErrCorrupt)
	}
	return newObjectCipher(key, name).decryptPages(stored, 0, (len(stored)-1)/storedPageSize)
}
