package checker

import (
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func (c *Checker) getWorkerCount() int { return max(c.options.WorkerCount, 1) }

// runConcurrently calls task for each index below count, which is at least 1. Index 0 runs on the caller's goroutine.
func runConcurrently(count int, task func(index int)) {
	var group sync.WaitGroup
	for index := 1; index < count; index++ {
		group.Go(func() { task(index) })
	}
	task(0)
	group.Wait()
}

// accountRange holds count accounts from first.
type accountRange struct{ first, count AccountIndex }

func (r accountRange) contains(account AccountIndex) bool { return account-r.first < r.count }

// divideAccounts calls visit concurrently with one range per worker. Each scans the whole record, which costs far less than
// the cache misses that the ranges divide.
func (c *Checker) divideAccounts(visit func(accountRange)) {
	count := AccountIndex(len(c.openings)/c.getWorkerCount() + 1)
	runConcurrently(c.getWorkerCount(), func(index int) { visit(accountRange{AccountIndex(index) * count, count}) })
}

// runTasks calls task for each index below count. With IsConcurrent, the tasks overlap only while they wait for the cluster,
// so they may use the Checker.
func (v *verifier) runTasks(count int, task func(index int)) {
	if !v.IsConcurrent || count == 0 {
		for index := range count {
			task(index)
		}
		return
	}
	cluster := &unlockingCluster{Cluster: v.cluster}
	v.cluster = cluster
	runConcurrently(count, func(index int) {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		task(index)
	})
	v.cluster = cluster.Cluster
}

// unlockingCluster releases mutex, which its caller holds, during each blocking call.
type unlockingCluster struct {
	Cluster
	mutex sync.Mutex
}

func (c *unlockingCluster) Execute(region int, operations []*pb.Operation) []*pb.Result {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	return c.Cluster.Execute(region, operations)
}

func (c *unlockingCluster) ListEntries(region int, request *pb.ListEntriesRequest) (*pb.ListEntriesResponse, error) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	return c.Cluster.ListEntries(region, request)
}

func (c *unlockingCluster) GetAudit(region int) (*pb.Audit, error) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	return c.Cluster.GetAudit(region)
}

func (c *unlockingCluster) Sleep(duration time.Duration) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	c.Cluster.Sleep(duration)
}
