package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// imageState tracks a replica's account images.
//
// An image is a copy of the account table that bounds the history to replay at start-up. It is written in steps while
// the table changes, so each account is copied at a different time. That is harmless, because an account's link to
// its newest arrival tells replay which postings the copy includes.
//
// The file is a sequence of blocks, each a 4-byte length and then whole accounts.
type imageState struct {
	// current is the newest complete image, or nil.
	current     *wire.AccountImage
	currentFile *storage.Log
	// obsolete images are still named by the last checkpoint.
	obsolete []*storage.Log

	// The image that is being written, if file is not nil.
	file     *storage.Log
	start    uint64
	iterator accountIterator
	syncing  bool
}

const (
	imageBlockHeaderSize = 4
	// maxUnwrittenImageBytes paces an image to the disk.
	maxUnwrittenImageBytes = 4 << 20
)

func (l *Ledger) getImageName(start uint64) string {
	return l.getFileName(fmt.Sprintf("image-%d", start))
}

// continueImage starts an image once replay would take longer than loading one, and writes its next block.
func (l *Ledger) continueImage() error {
	images := &l.images
	if images.file == nil {
		if l.replayed-images.current.GetStart() < max(l.options.ImageArrivals, uint64(l.CountAccounts())) {
			return nil
		}
		file, err := l.openLog(l.getImageName(l.replayed), nil)
		if err != nil {
			return err
		}
		images.file, images.start, images.iterator = file, l.replayed, accountIterator{}
	}
	if images.syncing || images.file.UnwrittenBytes() > maxUnwrittenImageBytes {
		return nil
	}

	block := append(l.payloadBuffer[:0], make([]byte, imageBlockHeaderSize)...)
	for count := 0; count < accountsPerStep && !images.syncing; count++ {
		if key, found := images.iterator.next(&l.accounts); found {
			block = l.appendImageAccount(block, key)
		} else {
			images.syncing = true
		}
	}
	binary.LittleEndian.PutUint32(block, uint32(len(block)-imageBlockHeaderSize))
	images.file.Append(block)
	l.payloadBuffer = block
	if images.syncing {
		images.file.Sync(images.finishImage)
	}
	return nil
}

func (s *imageState) finishImage(state storage.LogState) {
	if s.currentFile != nil {
		s.obsolete = append(s.obsolete, s.currentFile)
	}
	s.current, s.currentFile = &wire.AccountImage{Start: s.start, File: encodeLogFile(state)}, s.file
	s.file, s.syncing = nil, false
}

func (l *Ledger) appendImageAccount(block []byte, key AccountKey) []byte {
	account := l.accounts.getRow(key)
	block = codec.AppendBytes(append(block, byte(key.Owner())), l.accounts.getID(account))
	block = binary.AppendUvarint(block, uint64(account.getCurrency()))
	block = binary.AppendUvarint(binary.AppendUvarint(block, uint64(account.getNewest())), account.getPostingCount())
	for region := range l.origins {
		word := account[rowHeaderWords+region]
		if block = binary.AppendUvarint(block, word); word == wideShare {
			share := l.accounts.getShare(key, account, region)
			block = binary.AppendUvarint(binary.AppendVarint(block, share.High), share.Low)
		}
	}
	return block
}

func (l *Ledger) loadImageBlock(block []byte) error {
	reader := codec.NewReader(block)
	for reader.HasMore() {
		owner := int(reader.ReadUvarint(uint64(len(l.origins) - 1)))
		key, accountID := l.accounts.getNextKey(owner), reader.ReadBytes()
		if len(accountID) > math.MaxUint8 {
			return codec.ErrMalformed
		}
		l.accounts.add(owner, accountID, money.Currency(reader.ReadUvarint(math.MaxUint16)))
		account := l.accounts.getRow(key)
		account.setNewest(link(reader.ReadUvarint(l.GetArrivalCount())), reader.ReadUvarint(l.GetArrivalCount()))
		for region := range l.origins {
			share := money.Sum{Low: reader.ReadUvarint(wideShare)}
			if share.Low == wideShare {
				share = money.Sum{High: reader.ReadVarint(), Low: reader.ReadUvarint(math.MaxUint64)}
			}
			l.accounts.setShare(key, account, region, share)
		}
	}
	return reader.Err()
}

// loadImage fills the account table from image, which may be nil, and removes all other images.
func (l *Ledger) loadImage(image *wire.AccountImage) error {
	names, err := l.options.FS.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, l.getFileName("image-")) && name != l.getImageName(image.GetStart()) {
			if err := l.options.FS.Remove(name); err != nil {
				return err
			}
		}
	}
	if image == nil {
		return nil
	}
	file, err := l.openLog(l.getImageName(image.Start), image.File)
	if err != nil {
		return err
	}
	l.images.current, l.images.currentFile = image, file
	for offset := uint64(0); offset < file.Length(); {
		header, err := file.Read(offset, imageBlockHeaderSize)
		if err != nil {
			return err
		}
		block, err := file.Read(offset+imageBlockHeaderSize, int(binary.LittleEndian.Uint32(header)))
		if err != nil {
			return err
		}
		if err := l.loadImageBlock(block); err != nil {
			return fmt.Errorf("%s at offset %d: %w: %w", l.getImageName(image.Start), offset, storage.ErrCorrupt, err)
		}
		offset += imageBlockHeaderSize + uint64(len(block))
	}
	return nil
}
