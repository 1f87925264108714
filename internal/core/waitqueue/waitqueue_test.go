package waitqueue

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestQueueMatchesAListWithDeadlines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var now time.Duration
		var waiting, expired []int
		var deadlines []time.Duration
		queue := Queue[int]{OnExpiry: func(item int) { expired = append(expired, item) }}
		addItem := func(t *rapid.T) {
			deadline := now + time.Duration(rapid.IntRange(1, 20).Draw(t, "timeout"))
			queue.AddItem(len(deadlines), deadline)
			waiting, deadlines = append(waiting, len(deadlines)), append(deadlines, deadline)
		}
		advanceTime := func(t *rapid.T) (due []int) {
			now, expired = now+time.Duration(rapid.IntRange(0, 5).Draw(t, "step")), nil
			waiting = slices.DeleteFunc(waiting, func(item int) bool {
				if deadlines[item] <= now {
					due = append(due, item)
				}
				return deadlines[item] <= now
			})
			return due
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": addItem,
			"expire": func(t *rapid.T) {
				due := advanceTime(t)
				queue.ExpireItems(now)
				require.Equal(t, due, expired)
			},
			"poll": func(t *rapid.T) {
				due := advanceTime(t)
				expected, visited := append([]int{}, waiting...), []int{}
				queue.Poll(now, func(item int) bool {
					if visited = append(visited, item); rapid.Bool().Draw(t, "adds") {
						addItem(t)
					}
					isFinished := rapid.Bool().Draw(t, "isFinished")
					waiting = slices.DeleteFunc(waiting, func(other int) bool { return isFinished && other == item })
					return isFinished
				})
				require.Equal(t, expected, visited)
				require.Equal(t, due, expired)
			},
			"": func(t *rapid.T) { require.Equal(t, len(waiting), queue.CountItems()) },
		})
	})
}

func TestNestedPollSeesOnlyNewItems(t *testing.T) {
	var queue Queue[string]
	var visited []string
	queue.AddItem("first", 10)
	queue.AddItem("second", 10)
	queue.Poll(0, func(item string) bool {
		queue.AddItem("after "+item, 10)
		queue.ResumeAll(0, func(nested string) { visited = append(visited, nested) })
		return item == "first"
	})
	queue.ResumeAll(0, func(item string) { visited = append(visited, item) })
	require.Equal(t, []string{"after first", "after second", "second"}, visited)
	require.Zero(t, queue.CountItems())
}

func TestSteadyUseDoesNotAllocate(t *testing.T) {
	var queue Queue[int]
	require.Zero(t, testing.AllocsPerRun(100, func() {
		queue.AddItem(1, 10)
		queue.AddItem(2, 10)
		queue.Poll(0, func(item int) bool { return item == 1 })
		queue.ResumeAll(0, func(int) {})
	}))
}
