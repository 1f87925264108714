package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/ledger/postings"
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
// The file is a sequence of blocks, each a 4-byte length and then whole accounts or open holds.
type imageState struct {
	// current is the newest complete image, or nil.
	current     *wire.AccountImage
	currentFile *storage.Log
	// obsolete images are still named by the last checkpoint.
	obsolete []*storage.Log
	// minStart keeps a new image from taking the name of a damaged one, which a checkpoint may still have.
	minStart uint64
	imaged   imagedPostings
	// isLoading means that the account table lacks the blocks of currentFile from loadOffset on.
	isLoading  bool
	loadOffset uint64

	// The image that is being written, if file is not nil.
	file   *storage.Log
	start  uint64
	digest xxhash.Digest
	// netCounts is, by origin, the number of net changes that it includes.
	netCounts []uint64
	iterator  accountIterator
	// nextHold is the first open hold to copy once all accounts are copied.
	nextHold postings.OpenHold
	syncing  bool
}

const (
	imageBlockHeaderSize = 4
	// imageHoldTag starts an open hold, where an account starts with its owner.
	imageHoldTag = math.MaxUint8
	// imageRetainedTag starts an open hold that its retained postings follow.
	imageRetainedTag = imageHoldTag - 1
	// maxUnwrittenImageBytes paces an image to the disk.
	maxUnwrittenImageBytes = 4 << 20
)

func (l *Ledger) getImageName(start uint64) string {
	return l.getFileName(fmt.Sprintf("image-%d", start))
}

// canContinueImage reports whether an image has a block to write. One is due once replay would take longer than loading it.
func (l *Ledger) canContinueImage() bool {
	images := &l.images
	switch {
	case !l.IsCurrent() || len(l.folds) > 0 || l.transfer != nil || (l.isBasePinned && l.archive.deletedCount > 0):
		return false
	case images.file != nil:
		return !images.syncing && images.file.CountUnwrittenBytes() <= maxUnwrittenImageBytes
	}
	interval := max(l.options.ImageArrivals, uint64(l.CountAccounts()+l.openHolds.Len()))
	return (l.replayed-images.current.GetStart() >= interval || l.isImageNeededForDeletion()) && l.replayed >= images.minStart
}

// continueImage writes the next block of an image, which it starts if necessary.
func (l *Ledger) continueImage() error {
	images := &l.images
	if images.file == nil {
		file, err := l.openLog(l.getImageName(l.replayed), nil)
		if err != nil {
			return err
		}
		images.file, images.start, images.iterator, images.nextHold = file, l.replayed, accountIterator{}, postings.OpenHold{}
		images.digest.Reset()
		images.netCounts = make([]uint64, len(l.origins))
		for origin := range l.origins {
			images.netCounts[origin] = uint64(l.origins[origin].queuedCount)
		}
	}

	block := l.payloadBuffer[:0]
	block = append(block, make([]byte, imageBlockHeaderSize)...)
	for count := 0; count < accountsPerStep; count++ {
		key, found := images.iterator.takeNextKey(&l.accounts)
		if !found {
			block, images.syncing = l.appendImageHolds(block)
			break
		}
		block = l.appendImageAccount(block, key)
	}
	binary.LittleEndian.PutUint32(block, uint32(len(block)-imageBlockHeaderSize))
	images.file.Append(block)
	_, _ = images.digest.Write(block)
	l.payloadBuffer = block
	if images.syncing {
		images.file.Sync(images.finishImage)
	}
	return nil
}

// abortImage drops an image that has not copied every account yet, since it must include a net change fully or not at all.
func (s *imageState) abortImage() {
	if s.file != nil && !s.syncing {
		s.file.Remove()
		s.file = nil
	}
}

func (s *imageState) finishImage(state storage.LogState) {
	if s.start < s.current.GetStart() { // A snapshot has brought a newer one meanwhile.
		s.obsolete = append(s.obsolete, s.file)
	} else {
		s.replaceImage(&wire.AccountImage{Start: s.start, File: encodeLogFile(state), NetCounts: s.netCounts, Checksum: s.digest.Sum64() | 1}, s.file)
	}
	s.file, s.syncing = nil, false
}

func (s *imageState) replaceImage(image *wire.AccountImage, file *storage.Log) {
	if s.currentFile != nil {
		s.obsolete = append(s.obsolete, s.currentFile)
	}
	s.current, s.currentFile = image, file
}

func (l *Ledger) appendImageAccount(block []byte, key postings.AccountKey) []byte {
	account := l.accounts.getRow(key)
	block = codec.AppendBytes(append(block, byte(key.GetOwner())), l.accounts.getID(account))
	block = binary.AppendUvarint(block, uint64(account.getCurrency()))
	block = binary.AppendUvarint(binary.AppendUvarint(block, uint64(account.getNewest())), account.getPostingCount())
	for region := range l.origins {
		word := account[rowHeaderWords+region]
		if block = binary.AppendUvarint(block, word); word == wideShare {
			block = postings.AppendSum(block, l.accounts.getShare(key, account, region))
		}
	}
	block = binary.AppendUvarint(block, account[2]/rowAnnotated)
	for region := range l.origins {
		if account.getHeldMask()&(1<<region) != 0 {
			block = postings.AppendSum(block, l.accounts.getHeld(key, account, region))
		}
	}
	return l.accounts.appendImagePlacement(l.accounts.appendImageFreezes(block, key, account), key, account)
}

// appendImageHolds appends the next open holds, and reports whether they were the last.
func (l *Ledger) appendImageHolds(block []byte) ([]byte, bool) {
	count := 0
	l.openHolds.AscendGreaterOrEqual(l.images.nextHold, func(hold postings.OpenHold) bool {
		l.images.nextHold = hold
		if count++; count <= accountsPerStep {
			if retained := l.retainedHolds.findByOffset(hold.Offset); retained != nil {
				block = codec.AppendBytes(hold.AppendTo(append(block, imageRetainedTag)), retained)
			} else {
				block = hold.AppendTo(append(block, imageHoldTag))
			}
		}
		return count <= accountsPerStep
	})
	return block, count <= accountsPerStep
}

func (l *Ledger) loadImageBlock(block []byte) error {
	reader := codec.NewReader(block)
	for reader.HasMore() {
		owner := int(reader.ReadUint8())
		if owner == imageHoldTag || owner == imageRetainedTag {
			if l.openHolds.ReplaceOrInsert(postings.ReadOpenHold(&reader)); owner == imageRetainedTag {
				l.retainedHolds.addHold(reader.ReadBytes())
			}
			continue
		}
		if owner >= len(l.origins) {
			return codec.ErrMalformed
		}
		key, accountID := l.accounts.getNextKey(owner), reader.ReadBytes()
		if len(accountID) > math.MaxUint8 {
			return codec.ErrMalformed
		}
		l.accounts.addRow(owner, accountID, money.Currency(reader.ReadUvarint(math.MaxUint16)))
		account := l.accounts.getRow(key)
		account.setNewest(postings.Link(reader.ReadUvarint(l.GetArrivalCount())), reader.ReadUvarint(l.GetArrivalCount()))
		for region := range l.origins {
			if account[rowHeaderWords+region] = reader.ReadUvarint(wideShare); account[rowHeaderWords+region] == wideShare {
				l.accounts.setShare(key, account, region, postings.ReadSum(&reader))
			}
		}
		account[2] |= reader.ReadUvarint(math.MaxUint64/rowAnnotated) * rowAnnotated
		for region := range l.origins {
			if account.getHeldMask()&(1<<region) != 0 {
				l.accounts.setHeld(key, account, region, postings.ReadSum(&reader))
			}
		}
		l.accounts.loadImageFreezes(&reader, key, account)
		l.loadImagePlacement(&reader, key, account)
	}
	return reader.Err()
}

// openImage starts to load image, which may be nil, and removes all other images.
func (l *Ledger) openImage(image *wire.AccountImage) error {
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
	l.images.replaceImage(image, file)
	l.startImageLoad()
	return nil
}

// startImageLoad empties the account table, for continueImageLoad to fill from the current image. It must precede restoreState.
func (l *Ledger) startImageLoad() {
	l.accounts, l.openHolds, l.folds = newAccountTable(len(l.origins)), newOpenHolds(), nil
	l.retainedHolds, l.archivedNets = retainedHolds{}, nil
	l.replayed, l.images.isLoading, l.images.loadOffset = l.images.current.Start, true, 0
	for origin, count := range l.images.current.NetCounts {
		l.origins[origin].queuedCount = int(count)
	}
}

// imageBytesPerLoadStep takes a few milliseconds, on a replica that cannot serve yet.
const imageBytesPerLoadStep = 512 << 10

func (l *Ledger) continueImageLoad() error {
	images, file := &l.images, l.images.currentFile
	for end := min(images.loadOffset+imageBytesPerLoadStep, file.GetLength()); images.loadOffset < end; {
		header, err := file.Read(images.loadOffset, imageBlockHeaderSize)
		if err != nil {
			return err
		}
		block, err := file.Read(images.loadOffset+imageBlockHeaderSize, int(binary.LittleEndian.Uint32(header)))
		if err != nil {
			return err
		}
		if err := l.loadImageBlock(block); err != nil {
			return fmt.Errorf("%s at offset %d: %w: %w", file.GetName(), images.loadOffset, storage.ErrCorrupt, err)
		}
		images.loadOffset += imageBlockHeaderSize + uint64(len(block))
	}
	if images.isLoading = images.loadOffset < file.GetLength(); !images.isLoading {
		l.accounts.rebuildKeys()
	}
	return nil
}
