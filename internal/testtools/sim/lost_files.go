package sim

import (
	"errors"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// fileLoss is what another program does to a file of a node. An open handle keeps a deleted or replaced file.
type fileLoss struct {
	name  string
	apply func(disk *memfs.FS, name string) error
}

var fileLosses = []fileLoss{
	{"delete", (*memfs.FS).Remove},
	{"truncate", func(disk *memfs.FS, name string) error {
		return editFile(disk.Open, name, func(file storage.File) error { return file.Truncate(int64(len(disk.GetContent(name)) / 3)) })
	}},
	{"replace", func(disk *memfs.FS, name string) error {
		content := disk.GetContent(name)
		return errors.Join(disk.Remove(name), editFile(disk.Create, name, func(file storage.File) error {
			_, err := file.WriteAt(content[:len(content)/2], 0)
			return err
		}))
	}},
}

func editFile(open func(name string) (storage.File, error), name string, edit func(file storage.File) error) error {
	file, err := open(name)
	if err != nil {
		return err
	}
	return errors.Join(edit(file), file.Sync(), file.Close())
}

// loseFiles deletes, truncates or replaces files of one node. The node may discard its disk, since another fault can stop it
// before it has repaired its write-ahead log.
func (i *injector) loseFiles() {
	s, target := i.s, i.drawDamageableNode()
	s.regions[target.id.Region()].damagedNode, target.isCorrupt = target, true
	for range drawLogUniform(s.random, 1, 10) {
		if names, _ := target.disk.List(); len(names) > 0 { // It cannot fail in memory.
			name, loss := drawElement(s.random, names...), drawElement(s.random, fileLosses...)
			// The faults full_disk and disk_error can interrupt the loss.
			s.logger.Info("lose file", "node", target.name, "file", name, "loss", loss.name, "error", loss.apply(target.disk, name))
		}
	}
}
