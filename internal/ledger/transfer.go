package ledger

import (
	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// baseTransfer holds the files of a snapshot whose sender has deleted history that this replica lacks. They are fetched beside the
// replica's own, so that it can still catch up from entries, and replace those in RestoreState.
type baseTransfer struct {
	base *wire.LocalBase
	// logs is in the order of getLog. It has the replica's own log wherever that reaches the sender's start.
	logs []*storage.Log
	// image is nil if the sender has none that is newer than this replica's state.
	image *storage.Log
}

// getLocalBase returns nil if this replica has its whole history.
func (l *Ledger) getLocalBase() *wire.LocalBase {
	if l.archive.deletedCount == 0 {
		return nil
	}
	base := &wire.LocalBase{DeletedSegmentCount: uint64(l.archive.deletedCount)}
	for index := range l.countLogs() {
		base.LogStarts = append(base.LogStarts, l.getLog(index).file.GetStart())
	}
	if l.countImagedArrivals() > 0 {
		base.Image = l.images.current
	}
	return base
}

// SetBasePinned keeps the image and the local history from being deleted, while another replica fetches them.
func (l *Ledger) SetBasePinned(isPinned bool) { l.isBasePinned = isPinned }

// CancelTransfer discards the files that only the snapshot of the last FindMissingHistory can use.
func (l *Ledger) CancelTransfer() {
	if l.transfer == nil {
		return
	}
	for index, file := range l.transfer.logs {
		if file != l.getLog(index).file {
			l.closeAfterSyncs(file)
		}
	}
	if l.transfer.image != nil {
		l.closeAfterSyncs(l.transfer.image)
		l.transfer.image.Remove()
	}
	l.transfer = nil
}

// closeAfterSyncs closes a log for which a checkpoint may be waiting.
func (l *Ledger) closeAfterSyncs(file *storage.Log) {
	for _, startSync := range l.steps.syncs {
		startSync()
	}
	l.steps.syncs = nil
	file.Close()
}

func (l *Ledger) prepareTransfer(base *wire.LocalBase) (err error) {
	if l.transfer != nil && proto.Equal(l.transfer.base, base) {
		return nil
	}
	l.CancelTransfer()
	transfer := &baseTransfer{base: base}
	for index, start := range base.GetLogStarts() {
		file := l.getLog(index).file
		if file.GetLength() < start {
			file, l.transfer = file.OpenSuffix(start), transfer
		}
		transfer.logs = append(transfer.logs, file)
	}
	if l.transfer != nil && base.Image.GetStart() > l.GetArrivalCount() {
		transfer.image, err = l.openLog(l.getImageName(base.Image.Start), nil)
	}
	return err
}

func (l *Ledger) getTransferLog(index int) *storage.Log {
	if l.transfer != nil {
		return l.transfer.logs[index]
	}
	return l.getLog(index).file
}

// FindMissingHistory returns where a file ends that is too short for the encoded state, or nil if none is.
func (l *Ledger) FindMissingHistory(encoded []byte) (*wire.LogChunk, error) {
	state, lengths, err := l.decodeState(encoded)
	if err == nil {
		err = l.prepareTransfer(state.Base)
	}
	if err != nil {
		return nil, err
	}
	if t := l.transfer; t != nil && t.image != nil && t.image.GetLength() < t.base.Image.File.GetLength() {
		return &wire.LogChunk{ImageChecksum: t.base.Image.Checksum, Offset: t.image.GetLength(), NeedsSender: true}, nil
	}
	for index, length := range lengths {
		if stored := l.getTransferLog(index).GetLength(); stored < length {
			return &wire.LogChunk{Log: uint32(index), Offset: stored, NeedsSender: state.Base != nil}, nil
		}
	}
	return nil, nil
}

// ReadHistory returns at most sizeLimit bytes of the file that request names, from its offset, or sets request.IsDeleted.
func (l *Ledger) ReadHistory(request *wire.LogChunk, sizeLimit int) ([]byte, error) {
	if int(request.Log) >= l.countLogs() {
		return nil, nil
	}
	file := l.getLog(int(request.Log)).file
	if request.IsDeleted = request.Offset < file.GetStart(); request.ImageChecksum != 0 {
		file, request.IsDeleted = l.images.currentFile, request.ImageChecksum != l.images.current.GetChecksum()
	}
	if request.IsDeleted || request.Offset >= file.GetLength() {
		return nil, nil
	}
	return file.Read(request.Offset, int(min(uint64(sizeLimit), file.GetLength()-request.Offset)))
}

// ExtendHistory stores what another replica's ReadHistory returned, and reports whether any of it was new.
func (l *Ledger) ExtendHistory(chunk *wire.LogChunk) bool {
	var file *storage.Log
	if chunk.ImageChecksum == 0 && int(chunk.Log) < l.countLogs() {
		file = l.getTransferLog(int(chunk.Log))
	} else if l.transfer != nil && chunk.ImageChecksum == l.transfer.base.Image.GetChecksum() {
		file = l.transfer.image
	}
	if file == nil || chunk.Offset > file.GetLength() || chunk.Offset+uint64(len(chunk.Data)) <= file.GetLength() {
		return false
	}
	file.Append(chunk.Data[file.GetLength()-chunk.Offset:])
	return true
}

// syncTransfer is the part of SyncFiles for a transfer. syncLog stores the durable state of a log in target.
func (l *Ledger) syncTransfer(files *wire.LedgerFiles, syncLog func(log *storage.Log, target **wire.LogFile)) {
	if l.transfer == nil {
		return
	}
	files.TransferBase, files.TransferLogs = l.transfer.base, make([]*wire.LogFile, l.countLogs())
	for index, file := range l.transfer.logs {
		syncLog(file, &files.TransferLogs[index])
	}
	if files.HasTransferImage = l.transfer.image != nil; files.HasTransferImage {
		syncLog(l.transfer.image, new(*wire.LogFile))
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

// restoreFromTransfer is restoreState with the files of l.transfer.
func (l *Ledger) restoreFromTransfer(state *wire.LedgerState, lengths []uint64) error {
	transfer := l.transfer
	l.transfer, l.indexed = nil, max(l.indexed, l.replayed)
	for index, file := range transfer.logs {
		if log := l.getLog(index); log.file != file {
			l.closeAfterSyncs(log.file)
			log.file = file
		}
	}
	if transfer.image != nil {
		l.images.abortImage()
		l.images.replaceImage(transfer.base.Image, transfer.image)
		l.startImageLoad()
	}
	l.archive.dropRecords(int(transfer.base.DeletedSegmentCount))
	if err := l.restoreState(state, lengths); err != nil {
		return err
	}
	l.setDeletedCount(max(l.archive.deletedCount, int(transfer.base.DeletedSegmentCount)))
	l.planReplay()
	return nil
}
