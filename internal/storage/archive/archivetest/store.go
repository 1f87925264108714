// Package archivetest provides an object store for tests.
package archivetest

import (
	"errors"
	"os"
	"slices"
)

// requestsPerRound is the number of requests that a node has in progress.
const requestsPerRound = 32

// ErrDown is the error of every request while Store.IsDown is set.
var ErrDown = errors.New("the store is down")

// Store is an archive.Store in memory, whose requests complete in RunRound.
type Store struct {
	Objects map[string][]byte
	IsDown  bool
	// RoundCount counts the rounds that had a request.
	RoundCount int

	requests []func()
}

// NewStore returns a Store without objects.
func NewStore() *Store { return &Store{Objects: map[string][]byte{}} }

// RunRound completes the oldest requests, as one round trip would, and reports whether there were any.
func (s *Store) RunRound() bool {
	round := s.requests[:min(len(s.requests), requestsPerRound)]
	s.requests = s.requests[len(round):]
	for _, completeRequest := range round {
		completeRequest()
	}
	s.RoundCount += min(len(round), 1)
	return len(round) > 0
}

func (s *Store) addRequest(execute func() error, done func(err error)) {
	s.requests = append(s.requests, func() {
		if s.IsDown {
			done(ErrDown)
		} else {
			done(execute())
		}
	})
}

// PutObject implements archive.Store.
func (s *Store) PutObject(name string, data []byte, done func(err error)) {
	s.addRequest(func() error {
		s.Objects[name] = slices.Clone(data)
		return nil
	}, done)
}

// GetRange implements archive.Store.
func (s *Store) GetRange(name string, offset, length int, done func(data []byte, err error)) {
	var data []byte
	s.addRequest(func() error {
		object, exists := s.Objects[name]
		if data = object[min(offset, len(object)):min(offset+length, len(object))]; !exists {
			return os.ErrNotExist
		}
		return nil
	}, func(err error) { done(data, err) })
}

// DeleteObject implements archive.Store.
func (s *Store) DeleteObject(name string, done func(err error)) {
	s.addRequest(func() error {
		delete(s.Objects, name)
		return nil
	}, done)
}
