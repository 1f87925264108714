package config

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// OlderHistory is the path of the file to which a node appends the changes that leave Cluster.History, one line of JSON each. No request
// removes one. A change may appear more than once.
type OlderHistory string

// NewOlderHistory returns the one beside the configuration file at path.
func NewOlderHistory(path string) OlderHistory { return OlderHistory(path + ".history") }

// AppendDropped durably appends those of changes that the history of next lacks.
func (h OlderHistory) AppendDropped(changes []Change, next *Cluster) error {
	isListed := map[uint64]bool{}
	for _, change := range next.History {
		isListed[change.ID] = true
	}
	var lines []byte
	for _, change := range changes {
		if !isListed[change.ID] {
			line, err := json.Marshal(change)
			if err != nil {
				return err
			}
			lines = append(append(lines, '\n'), line...) // The leading newline ends a torn line.
		}
	}
	if len(lines) == 0 {
		return nil
	}
	file, err := os.OpenFile(string(h), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(string(h)))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReadPage returns the changes in up to MaxHistoryLength lines from offset on, and the offset of the next page, or 0. It skips torn lines.
func (h OlderHistory) ReadPage(offset int64) (changes []Change, nextOffset int64, err error) {
	file, err := os.Open(string(h))
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return nil, 0, err
	}
	for lines, count := bufio.NewReader(file), 0; count < MaxHistoryLength; count++ {
		line, err := lines.ReadBytes('\n')
		if change := (Change{}); json.Unmarshal(line, &change) == nil {
			changes = append(changes, change)
		}
		if errors.Is(err, io.EOF) {
			return changes, 0, nil
		} else if err != nil {
			return nil, 0, err
		}
		offset += int64(len(line))
	}
	return changes, offset, nil
}
