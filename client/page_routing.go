package client

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// selectUnaryNode is selectNode for request. It keeps the large pages of accounts and changes away from the shards' leaders, whose time
// every payment needs, if another node is available.
func (c *Client) selectUnaryNode(request proto.Message, previous *node) *node {
	target, leaders := c.selectNode("", previous, c.rotation.Add(1)), c.leaders.Load()
	switch request.(type) {
	case *pb.ListAccountsRequest, *pb.ListChangesRequest:
		// A retry takes the next node, so that it reaches every one.
		for range c.getNodes() {
			if previous != nil || leaders == nil || !slices.Contains(*leaders, target) {
				break
			}
			target = c.selectNode("", nil, c.rotation.Add(1))
		}
	}
	return target
}
