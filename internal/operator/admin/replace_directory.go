package admin

import (
	"errors"
	"io/fs"
	"os"
)

// replaceDirectory moves newPath to path, and what was at path to oldPath, which must not exist. It reports whether there was anything.
// Where the file system can exchange directories, path has one of the two at every instant, so a restore after a crash finds a disk there.
func replaceDirectory(path, newPath, oldPath string) (hasOld bool, _ error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return false, os.Rename(newPath, path)
	}
	if err := os.Rename(newPath, oldPath); err != nil {
		return false, err
	}
	err := exchangePaths(oldPath, path)
	if err == nil {
		return true, nil
	}
	if undoErr := os.Rename(oldPath, newPath); undoErr != nil || !errors.Is(err, errors.ErrUnsupported) {
		return false, errors.Join(err, undoErr)
	}
	if err := os.Rename(path, oldPath); err != nil {
		return false, err
	}
	return true, os.Rename(newPath, path)
}
