package client

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// redirect sends the operations for a busy shard leader to one of its followers.
type redirect struct {
	target     *node
	expiryTime time.Time
}

// followRedirect ignores the name of a node that the client does not know.
func (n *node) followRedirect(name string, now time.Time) {
	for _, target := range n.client.getNodes() {
		if target.name == name {
			n.redirect.Store(&redirect{target, now.Add(timing.RedirectDuration)})
		}
	}
}

func (n *node) expireRedirect(now time.Time) {
	if current := n.redirect.Load(); current != nil && !now.Before(current.expiryTime) {
		n.redirect.CompareAndSwap(current, nil)
	}
}

// applyRedirect returns the node that takes the operations for n: n itself if the target is previous or not responsive.
func (n *node) applyRedirect(previous *node) *node {
	if current := n.redirect.Load(); current != nil && current.target != previous && current.target.isResponsive() {
		return current.target
	}
	return n
}
