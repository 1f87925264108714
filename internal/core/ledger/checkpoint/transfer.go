package checkpoint

import (
	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// baseTransfer holds the files of a snapshot whose sender has deleted history that this replica lacks. They are fetched beside the
// replica's own, so that it can still catch up from entries, and replace those in RestoreState.
type baseTransfer struct {
	base *wire.LocalBase
	// logs is in the order of GetLog. It has the replica's own log wherever that reaches the sender's start.
	logs []*storage.Log
	// image is nil if the sender has none that is newer than this replica's state.
	image *storage.Log
}

// GetLocalBase returns nil if this replica has its whole history.
func (f *Files) GetLocalBase() *wire.LocalBase {
	if f.history.Archive.DeletedCount == 0 {
		return nil
	}
	base := &wire.LocalBase{DeletedSegmentCount: uint64(f.history.Archive.DeletedCount)}
	for index := range f.history.CountReplicatedLogs() {
		base.LogStarts = append(base.LogStarts, f.history.GetLog(index).File.GetStart())
	}
	if f.countImagedArrivals() > 0 {
		base.Image = f.images.current
	}
	return base
}

// SetBasePinned keeps the image and the local history from being deleted, while another replica fetches them.
func (f *Files) SetBasePinned(isPinned bool) { f.isBasePinned = isPinned }

// CancelTransfer discards the files that only the snapshot of the last FindMissingHistory can use.
func (f *Files) CancelTransfer() {
	if f.transfer == nil {
		return
	}
	for index, file := range f.transfer.logs {
		if file != f.history.GetLog(index).File {
			f.closeAfterSyncs(file)
		}
	}
	if f.transfer.image != nil {
		f.closeAfterSyncs(f.transfer.image)
		f.transfer.image.Remove()
	}
	f.transfer = nil
}

// closeAfterSyncs closes a log for which a checkpoint may be waiting.
func (f *Files) closeAfterSyncs(file *storage.Log) {
	for _, startSync := range f.steps.syncs {
		startSync()
	}
	f.steps.syncs = nil
	file.Close()
}

func (f *Files) prepareTransfer(base *wire.LocalBase) (err error) {
	if f.transfer != nil && proto.Equal(f.transfer.base, base) {
		return nil
	}
	f.CancelTransfer()
	transfer := &baseTransfer{base: base}
	for index := range f.history.CountLogs() {
		file, start := f.history.GetLog(index).File, history.GetElement(base.GetLogStarts(), index)
		if file.GetLength() < start {
			file, f.transfer = file.OpenSuffix(start), transfer
		}
		transfer.logs = append(transfer.logs, file)
	}
	if f.transfer != nil && base.Image.GetStart() > f.history.GetArrivalCount() {
		transfer.image, err = f.openLog(f.getImageName(base.Image.Start), nil)
	}
	return err
}

func (f *Files) getTransferLog(index int) *storage.Log {
	if f.transfer != nil {
		return f.transfer.logs[index]
	}
	return f.history.GetLog(index).File
}

// FindMissingHistory returns where a file ends that is too short for the encoded state, or nil if none is.
func (f *Files) FindMissingHistory(encoded []byte) (*wire.LogChunk, error) {
	state, lengths, err := history.DecodeState(encoded, f.options.Shard, f.history.GetLogTable())
	if err == nil {
		err = f.prepareTransfer(state.Base)
	}
	if err != nil {
		return nil, err
	}
	if t := f.transfer; t != nil && t.image != nil && t.image.GetLength() < t.base.Image.File.GetLength() {
		return &wire.LogChunk{ImageChecksum: t.base.Image.Checksum, Offset: t.image.GetLength(), NeedsSender: true}, nil
	}
	for index, length := range lengths {
		if stored := f.getTransferLog(index).GetLength(); stored < length {
			return &wire.LogChunk{Log: uint32(index), Offset: stored, NeedsSender: state.Base != nil}, nil
		}
	}
	return nil, nil
}

// ReadHistory returns at most sizeLimit bytes of the file that request names, from its offset, or sets request.IsDeleted.
func (f *Files) ReadHistory(request *wire.LogChunk, sizeLimit int) ([]byte, error) {
	if int(request.Log) >= f.history.CountLogs() {
		return nil, nil
	}
	file := f.history.GetLog(int(request.Log)).File
	if request.IsDeleted = request.Offset < file.GetStart(); request.ImageChecksum != 0 {
		file, request.IsDeleted = f.images.currentFile, request.ImageChecksum != f.images.current.GetChecksum()
	}
	if request.IsDeleted || request.Offset >= file.GetLength() {
		return nil, nil
	}
	return file.Read(request.Offset, int(min(uint64(sizeLimit), file.GetLength()-request.Offset)))
}

// ExtendHistory stores what another replica's ReadHistory returned, and reports whether any of it was new.
func (f *Files) ExtendHistory(chunk *wire.LogChunk) bool {
	var file *storage.Log
	if chunk.ImageChecksum == 0 && int(chunk.Log) < f.history.CountLogs() {
		file = f.getTransferLog(int(chunk.Log))
	} else if f.transfer != nil && chunk.ImageChecksum == f.transfer.base.Image.GetChecksum() {
		file = f.transfer.image
	}
	if file == nil || chunk.Offset > file.GetLength() || chunk.Offset+uint64(len(chunk.Data)) <= file.GetLength() {
		return false
	}
	file.Append(chunk.Data[file.GetLength()-chunk.Offset:])
	return true
}

// syncTransfer is the part of SyncFiles for a transfer. syncLog stores the durable state of a log in target.
func (f *Files) syncTransfer(files *wire.LedgerFiles, syncLog func(log *storage.Log, target **wire.LogFile)) {
	if f.transfer == nil {
		return
	}
	files.TransferBase, files.TransferLogs = f.transfer.base, make([]*wire.LogFile, f.history.CountLogs())
	for index, file := range f.transfer.logs {
		syncLog(file, &files.TransferLogs[index])
	}
	if files.HasTransferImage = f.transfer.image != nil; files.HasTransferImage {
		syncLog(f.transfer.image, new(*wire.LogFile))
	}
}

// selectTransferFiles makes files describe those of its transfer, if the checkpoint is that of the transferred snapshot.
func selectTransferFiles(files *wire.LedgerFiles, base *wire.LocalBase) {
	if base == nil || !proto.Equal(files.TransferBase, base) {
		return
	}
	if files.Logs, files.DeletedSegmentCount = files.TransferLogs, base.DeletedSegmentCount; files.HasTransferImage {
		files.Image = base.Image
	}
}

// AdoptTransfer calls restore, which must advance to a state with base. If the transferred files are of that base, they replace the
// replica's own.
func (f *Files) AdoptTransfer(base *wire.LocalBase, restore func() error) error {
	transfer := f.transfer
	if transfer == nil || !proto.Equal(transfer.base, base) {
		return restore()
	}
	f.transfer, f.indexed = nil, max(f.indexed, f.replayed)
	for index, file := range transfer.logs {
		if log := f.history.GetLog(index); log.File != file {
			f.closeAfterSyncs(log.File)
			log.File = file
		}
	}
	if transfer.image != nil {
		f.AbortImage()
		f.images.replaceImage(transfer.base.Image, transfer.image)
		f.startImageLoad()
	}
	f.history.Archive.DropRecords(int(transfer.base.DeletedSegmentCount))
	if err := restore(); err != nil {
		return err
	}
	f.setDeletedCount(max(f.history.Archive.DeletedCount, int(transfer.base.DeletedSegmentCount)))
	f.planReplay()
	return nil
}
