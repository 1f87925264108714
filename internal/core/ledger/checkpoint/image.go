package checkpoint

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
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
	// isLoading means that the account table lacks the blocks of currentFile from loadOffset on, or some keys.
	isLoading  bool
	loadOffset uint64
	// lacksHoldStates means that current has a hold without its state.
	lacksHoldStates bool

	// The image that is being written, if file is not nil.
	file   *storage.Log
	start  uint64
	digest xxhash.Digest
	// netChangeCounts is, by region of the layout, the number of net changes that it includes.
	netChangeCounts []uint64
	iterator        accounts.Iterator
	// nextHold is the first open hold to copy once all accounts are copied.
	nextHold postings.OpenHold
	syncing  bool
	// hasStatelessHold is the next value of lacksHoldStates.
	hasStatelessHold bool
	blockBuffer      []byte
}

const (
	imageBlockHeaderSize = 4
	// imageHoldTag starts an open hold, where an account starts with its owner.
	imageHoldTag = math.MaxUint8
	// imageRetainedTag starts an open hold that its retained postings follow.
	imageRetainedTag = imageHoldTag - 1
	// imageHoldStateTag starts, from version.V6, an open hold that its holds.State and its retained postings follow.
	imageHoldStateTag = imageHoldTag - 2
	// maxUnwrittenImageBytes paces an image to the disk.
	maxUnwrittenImageBytes = 4 << 20
)

func (f *Files) getImageName(start uint64) string {
	return history.GetFileName(f.options.Shard, fmt.Sprintf("image-%d", start))
}

// canContinueImage reports whether an image has a block to write. One is due once replay would take longer than loading it.
func (f *Files) canContinueImage() bool {
	images := &f.images
	switch {
	case !f.IsCurrent() || f.accounts.IsFolding() || f.history.IsSeedAhead() || f.transfer != nil || (f.isBasePinned && f.history.Archive.DeletedCount > 0):
		return false
	case images.file != nil:
		return !images.syncing && images.file.CountUnwrittenBytes() <= maxUnwrittenImageBytes
	}
	interval := max(f.options.ImageArrivals, uint64(f.accounts.CountAccounts()+f.holds.OpenHolds.Len()))
	return (f.replayed-images.current.GetStart() >= interval || f.isImageNeededForDeletion() || f.isImageNeededForHoldStates()) &&
		f.replayed >= images.minStart
}

// isImageNeededForHoldStates reports whether a new image would spare the next start the reads of the holds, which may need the archive.
func (f *Files) isImageNeededForHoldStates() bool {
	return f.images.lacksHoldStates && f.options.GetVersion() >= version.V6 && f.holds.OpenHolds.HasAllStates() &&
		f.replayed > f.images.current.GetStart()
}

// continueImage writes the next block of an image, which it starts if necessary.
func (f *Files) continueImage() error {
	images := &f.images
	if images.file == nil {
		file, err := f.openLog(f.getImageName(f.replayed), nil)
		if err != nil {
			return err
		}
		images.file, images.start, images.iterator, images.nextHold = file, f.replayed, accounts.Iterator{}, postings.OpenHold{}
		images.digest.Reset()
		images.hasStatelessHold = false
		f.index.RetainedHolds.ObserveImageStart()
		images.netChangeCounts = f.history.ListFoldCounts()
	}

	block := images.blockBuffer[:0]
	block = append(block, make([]byte, imageBlockHeaderSize)...)
	for count := 0; count < AccountsPerStep; count++ {
		key, found := images.iterator.TakeNextKey(f.accounts)
		if !found {
			block, images.syncing = f.appendImageHolds(block)
			break
		}
		block = f.accounts.AppendImageAccount(block, key, len(images.netChangeCounts))
	}
	binary.LittleEndian.PutUint32(block, uint32(len(block)-imageBlockHeaderSize))
	images.file.Append(block)
	_, _ = images.digest.Write(block)
	images.blockBuffer = block
	if images.syncing {
		images.file.Sync(func(state storage.LogState) {
			images.finishImage(state)
			f.index.RetainedHolds.ObserveImageEnd()
		})
	}
	return nil
}

// IsWritingImage reports whether an image has been started and is not complete.
func (f *Files) IsWritingImage() bool { return f.images.file != nil }

// GetImage returns the newest complete account image, or nil.
func (f *Files) GetImage() *wire.AccountImage { return f.images.current }

// AbortImage drops an image that has not copied every account yet, since it must include a net change fully or not at all.
func (f *Files) AbortImage() {
	if s := &f.images; s.file != nil && !s.syncing {
		s.file.Remove()
		s.file = nil
	}
}

func (s *imageState) finishImage(state storage.LogState) {
	if s.start < s.current.GetStart() { // A snapshot has brought a newer one meanwhile.
		s.obsolete = append(s.obsolete, s.file)
	} else {
		s.replaceImage(&wire.AccountImage{
			Start: s.start, File: encodeLogFile(state), NetChangeCounts: s.netChangeCounts, Checksum: s.digest.Sum64() | 1,
			RegionCount: uint32(len(s.netChangeCounts)),
		}, s.file)
		s.lacksHoldStates = s.hasStatelessHold
	}
	s.file, s.syncing = nil, false
}

func (s *imageState) replaceImage(image *wire.AccountImage, file *storage.Log) {
	if s.currentFile != nil {
		s.obsolete = append(s.obsolete, s.currentFile)
	}
	s.current, s.currentFile, s.lacksHoldStates = image, file, false
}

// appendImageHolds appends the next open holds, and reports whether they were the last.
func (f *Files) appendImageHolds(block []byte) ([]byte, bool) {
	count := 0
	f.holds.OpenHolds.VisitStates(f.images.nextHold, func(hold postings.OpenHold, state holds.State) bool {
		f.images.nextHold = hold
		if count++; count <= AccountsPerStep {
			block = f.appendImageHold(block, hold, state)
		}
		return count <= AccountsPerStep
	})
	return block, count <= AccountsPerStep
}

func (f *Files) appendImageHold(block []byte, hold postings.OpenHold, state holds.State) []byte {
	retained := f.index.RetainedHolds.FindByOffset(hold.Offset)
	if f.options.GetVersion() < version.V7 {
		retained = lookup.OmitEarliestCopyMarker(retained)
	}
	if len(state) > 0 && f.options.GetVersion() >= version.V6 {
		return codec.AppendBytes(codec.AppendBytes(hold.AppendTo(append(block, imageHoldStateTag)), state), retained)
	}
	if f.images.hasStatelessHold = true; retained != nil {
		return codec.AppendBytes(hold.AppendTo(append(block, imageRetainedTag)), retained)
	}
	return hold.AppendTo(append(block, imageHoldTag))
}

func (f *Files) loadImageHold(reader *codec.Reader, tag int) {
	hold, state := postings.ReadOpenHold(reader), holds.State(nil)
	if tag == imageHoldStateTag {
		state = reader.ReadBytes()
	}
	if f.holds.OpenHolds.Put(hold, state); tag != imageHoldTag {
		f.index.RetainedHolds.AddHold(reader.ReadBytes())
	}
	f.images.lacksHoldStates = f.images.lacksHoldStates || len(state) == 0
}

func (f *Files) loadImageBlock(block []byte) error {
	reader, regionCount := codec.NewReader(block), cmp.Or(int(f.images.current.GetRegionCount()), f.history.GetLogTable().InitialRegionCount)
	for reader.HasMore() {
		owner := int(reader.ReadUint8())
		if owner >= imageHoldStateTag {
			f.loadImageHold(&reader, owner)
			continue
		}
		if err := f.accounts.LoadImageAccount(&reader, owner, regionCount, f.history.GetArrivalCount()); err != nil {
			return err
		}
	}
	return reader.Err()
}

// openImage starts to load image, which may be nil, and removes all other images.
func (f *Files) openImage(image *wire.AccountImage) error {
	names, err := f.options.FS.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, history.GetFileName(f.options.Shard, "image-")) && name != f.getImageName(image.GetStart()) {
			if err := f.options.FS.Remove(name); err != nil {
				return err
			}
		}
	}
	if image == nil {
		return nil
	}
	file, err := f.openLog(f.getImageName(image.Start), image.File)
	if err != nil {
		return err
	}
	f.images.replaceImage(image, file)
	f.startImageLoad()
	return nil
}

// startImageLoad empties the account table, for continueImageLoad to fill from the current image. It must precede restoreState.
func (f *Files) startImageLoad() {
	f.accounts.RemoveAll()
	f.holds.OpenHolds.Clear()
	f.index.RetainedHolds = lookup.RetainedHolds{}
	f.history.ResetFolds(f.images.current.NetChangeCounts)
	f.replayed, f.images.isLoading, f.images.loadOffset = f.images.current.Start, true, 0
}

// A step of loading an image takes a few milliseconds, on a replica that cannot serve yet.
const (
	imageBytesPerLoadStep = 512 << 10
	keysPerLoadStep       = 32 << 10
)

func (f *Files) continueImageLoad() error {
	images, file := &f.images, f.images.currentFile
	if images.loadOffset == file.GetLength() {
		images.isLoading = !f.accounts.RebuildKeys(keysPerLoadStep)
		return nil
	}
	for end := min(images.loadOffset+imageBytesPerLoadStep, file.GetLength()); images.loadOffset < end; {
		header, err := file.Read(images.loadOffset, imageBlockHeaderSize)
		if err != nil {
			return err
		}
		block, err := file.Read(images.loadOffset+imageBlockHeaderSize, int(binary.LittleEndian.Uint32(header)))
		if err != nil {
			return err
		}
		if err := f.loadImageBlock(block); err != nil {
			return fmt.Errorf("%s at offset %d: %w: %w", file.GetName(), images.loadOffset, storage.ErrCorrupt, err)
		}
		images.loadOffset += imageBlockHeaderSize + uint64(len(block))
	}
	file.EvictPrefix(images.loadOffset)
	return nil
}
