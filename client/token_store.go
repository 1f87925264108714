package client

import (
	"fmt"
	"slices"
	"sync"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/token"
)

// maxSentPositions limits the positions that name a shard in the token of a session read.
const maxSentPositions = token.MaxElements / 2

// tokenStore is the merge of the consistency tokens that a client has seen. It keeps them by shard, so that a session read waits
// only for what concerns its account.
type tokenStore struct {
	mutex sync.Mutex
	// summary covers everything, with one position per origin.
	summary token.Token
	// byShard has the positions that concern one shard, and common all other elements. Together they cover everything.
	byShard []token.Token
	common  token.Token
	// cluster is that of the last token that a node has returned, if hasCluster is set.
	cluster    uint32
	hasCluster bool
}

// mergeResponseToken adds a token that a node has returned.
func (s *tokenStore) mergeResponseToken(added token.Token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, position := range added.Positions {
		if s.cluster, s.hasCluster = position.Cluster, true; !position.IsRegionWide() && int(position.ShardCount) != len(s.byShard) {
			if len(s.byShard) > 0 {
				s.common = token.Token{}.Merge(s.summary)
			}
			s.byShard = make([]token.Token, position.ShardCount)
		}
	}
	s.addElements(added)
}

// mergeApplicationToken adds a token of unknown source, unless it is known to be of another cluster.
func (s *tokenStore) mergeApplicationToken(added token.Token) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged := token.Token{}.Merge(s.summary).Merge(token.Token{Vectors: added.Vectors})
	for _, position := range added.Positions {
		if merged = merged.AddPosition(position.WidenToRegion()); s.hasCluster && position.Cluster != s.cluster {
			return fmt.Errorf("another cluster has issued it: it names cluster %08x, expected %08x", position.Cluster, s.cluster)
		}
	}
	if limit := token.MaxElements - maxSentPositions; merged.CountElements() > limit {
		return fmt.Errorf("the client's token would name over %d regions and restores", limit)
	}
	for _, position := range added.Positions {
		if len(s.byShard) == 0 {
			s.byShard = make([]token.Token, position.ShardCount)
		}
	}
	s.addElements(added)
	return nil
}

func (s *tokenStore) addElements(added token.Token) {
	for _, position := range added.Positions {
		s.summary.RaisePosition(new(position.WidenToRegion()))
		if position.IsRegionWide() || position.PayeeShard == token.AllShards || int(position.ShardCount) != len(s.byShard) {
			s.common = s.common.AddPosition(position).Compact(token.CompactSize)
			continue
		}
		if s.byShard[position.PayeeShard].RaisePosition(&position); position.PayeeShard != position.Shard {
			position.PayeeShard = position.Shard
			s.byShard[position.Shard].RaisePosition(&position)
		}
	}
	for _, vector := range added.Vectors {
		s.summary, s.common = s.summary.AddVector(vector), s.common.AddVector(vector)
	}
}

// replaceRejected removes the elements that a node has rejected, and adds what replacement has instead.
func (s *tokenStore) replaceRejected(rejected, replacement token.Token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary, s.common = s.summary.RemoveOrigins(rejected), s.common.RemoveOrigins(rejected)
	for shard := range s.byShard {
		s.byShard[shard] = s.byShard[shard].RemoveOrigins(rejected)
	}
	// The other positions of replacement are the client's own, but may be widened.
	replacement.Positions = slices.DeleteFunc(replacement.Positions, s.summary.Covers)
	s.addElements(replacement)
}

// formatSummary returns the token for a linearizable read, which needs no shards.
func (s *tokenStore) formatSummary() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.summary.String()
}

// formatForAccount returns the token for a session read.
func (s *tokenStore) formatForAccount(accountID string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.byShard) == 0 {
		return s.common.String()
	}
	own := s.byShard[ids.GetShard(accountID, len(s.byShard))]
	if limit := maxSentPositions - token.CompactSize; len(own.Positions) > limit {
		own = token.Token{Positions: slices.Clone(own.Positions)}.Compact(limit)
	}
	return token.Join(s.common.String(), own.String())
}

// formatAll returns a token of the usual size that covers everything.
func (s *tokenStore) formatAll() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	all := token.Token{}.Merge(s.common)
	for _, part := range s.byShard {
		for _, position := range part.Positions {
			all = all.AddPosition(position).Compact(token.CompactSize)
		}
	}
	return all.String()
}
