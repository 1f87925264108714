// Package fairqueue has a queue that serves its clients in turn, and each client's items in order.
package fairqueue

// Queue takes constant amortized time per item, and keeps nothing for a client without items. The zero value is empty.
type Queue[Client comparable, Item any] struct {
	byClient map[Client]*clientQueue[Client, Item]
	// turns has each client with items once, the next to be served first.
	turns     []*clientQueue[Client, Item]
	itemCount int
}

type clientQueue[Client comparable, Item any] struct {
	client Client
	items  []Item
}

// CountItems returns the number of items of all clients.
func (q *Queue[Client, Item]) CountItems() int { return q.itemCount }

// CountClients returns the number of clients that have items.
func (q *Queue[Client, Item]) CountClients() int { return len(q.turns) }

// ListItems returns the items of client, the oldest first. The result is valid until the queue changes.
func (q *Queue[Client, Item]) ListItems(client Client) []Item {
	if queue := q.byClient[client]; queue != nil {
		return queue.items
	}
	return nil
}

// AddItem appends item to those of client.
func (q *Queue[Client, Item]) AddItem(client Client, item Item) {
	queue := q.byClient[client]
	if queue == nil {
		if q.byClient == nil {
			q.byClient = map[Client]*clientQueue[Client, Item]{}
		}
		queue = &clientQueue[Client, Item]{client: client}
		q.byClient[client], q.turns = queue, append(q.turns, queue)
	}
	queue.items = append(queue.items, item)
	q.itemCount++
}

// TakeItem removes the oldest item of the client whose turn it is. The queue must not be empty.
func (q *Queue[Client, Item]) TakeItem() Item {
	queue := q.turns[0]
	item := queue.items[0]
	queue.items[0], queue.items = *new(Item), queue.items[1:]
	q.itemCount--
	if len(queue.items) == 0 {
		delete(q.byClient, queue.client)
		q.turns[0], q.turns = nil, q.turns[1:]
	} else if len(q.turns) > 1 {
		q.turns[0], q.turns = nil, append(q.turns[1:], queue)
	}
	return item
}
