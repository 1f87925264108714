package httpio

import (
	"container/list"
	"slices"
	"time"
)

// Limits bounds what the clients of a Server hold together.
type Limits struct {
	// Connections applies to all endpoints together.
	Connections, ConnectionsPerEndpoint int
	// StreamsPerConnection is the limit that an HTTP/2 connection announces.
	StreamsPerConnection int
	// HeldSize applies to the bytes of unprocessed bodies and unsent responses, plus a charge for each open request.
	HeldSize int
}

const (
	// requestCharge and streamCharge estimate the memory of an open request, in bytes. A streamed one has several goroutines.
	requestCharge = 4 << 10
	streamCharge  = 24 << 10
	// authenticationGracePeriod is the time that a new connection has for its first request before it can be evicted.
	authenticationGracePeriod = time.Second
	// minEvictedIdleTime keeps the eviction of an authenticated connection from racing with its next request.
	minEvictedIdleTime = 5 * time.Second
	// maxEvictionProbes bounds the search for an idle connection.
	maxEvictionProbes = 256
)

// tryRegister returns false at a connection limit, and once the server is stopping.
func (s *Server) tryRegister(c *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var totalCount int64
	for _, e := range s.endpoints {
		totalCount += e.connectionCount.Load()
	}
	if s.stopping.Err() != nil || int(totalCount) >= s.limits.Connections || s.isFull(c.endpoint) {
		return false
	}
	s.lastConnectionID++
	c.id, c.responder = s.lastConnectionID, s.responders[s.lastConnectionID%uint64(len(s.responders))]
	c.element = c.endpoint.unauthenticated.PushBack(c)
	c.endpoint.connectionCount.Add(1)
	s.open.Add(1)
	return true
}

func (s *Server) isFull(e *endpoint) bool {
	return int(e.connectionCount.Load()) >= s.limits.ConnectionsPerEndpoint
}

func (s *Server) unregister(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Remove ignores an element of another list.
	c.endpoint.unauthenticated.Remove(c.element)
	c.endpoint.authenticated.Remove(c.element)
	c.element = nil
	c.endpoint.connectionCount.Add(-1)
	s.open.Done()
}

func (s *Server) markAuthenticated(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !c.isAuthenticated.Swap(true) && c.element != nil {
		c.endpoint.unauthenticated.Remove(c.element)
		c.element = c.endpoint.authenticated.PushBack(c)
	}
}

// findEvictableConnection returns a connection whose end makes room at the endpoint target: the oldest that has never sent a
// valid token, or else an idle one. It returns nil if there is neither.
func (s *Server) findEvictableConnection(target *endpoint) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopping.Err() != nil {
		return nil
	}
	candidates := s.endpoints
	if s.isFull(target) {
		candidates = []*endpoint{target}
	}
	for _, e := range candidates {
		if oldest := e.unauthenticated.Front(); oldest != nil && time.Since(oldest.Value.(*connection).acceptTime) >= authenticationGracePeriod {
			return oldest.Value.(*connection)
		}
	}
	for _, e := range candidates {
		if idle := findIdleConnection(&e.authenticated); idle != nil {
			return idle
		}
	}
	return nil
}

// findIdleConnection rotates connections, so that the next search continues where this one ends.
func findIdleConnection(connections *list.List) *connection {
	for range min(connections.Len(), maxEvictionProbes) {
		c := connections.Front().Value.(*connection)
		connections.MoveToBack(c.element)
		if c.isIdleFor(minEvictedIdleTime) {
			return c
		}
	}
	return nil
}

// addHeldSize may be called with a connection's mutex held.
func (s *Server) addHeldSize(change int) {
	if int(s.heldSize.Add(int64(change))) > s.limits.HeldSize && change > 0 && !s.isEvicting.Swap(true) {
		go s.evictLargestConnections()
	}
}

// evictLargestConnections closes connections until the others hold at most 7/8 of Limits.HeldSize: first those without a valid token.
func (s *Server) evictLargestConnections() {
	type holder struct {
		connection *connection
		size, rank int
	}
	var holders []holder
	for _, c := range s.listConnections() {
		if size := c.getHeldSize(); size > 0 && c.isAuthenticated.Load() {
			holders = append(holders, holder{c, size, size})
		} else if size > 0 {
			holders = append(holders, holder{c, size, size + s.limits.HeldSize})
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return b.rank - a.rank })
	for _, next := range holders {
		if int(s.heldSize.Load()) <= s.limits.HeldSize/8*7 {
			break
		}
		s.logger.Warn("closing a client's connection, since unfinished requests and unread responses exceed the limit",
			"client", next.connection.socket.RemoteAddr(), "connection_bytes", next.size, "limit_bytes", s.limits.HeldSize)
		next.connection.closeSocket()
	}
	s.isEvicting.Store(false)
}
