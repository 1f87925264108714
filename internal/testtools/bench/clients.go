package bench

import (
	"context"
	"math/rand/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// dialClients sets the run's cluster, loadSender and payeeCluster. Call closeConnections even after an error.
func (r *run) dialClients(ctx context.Context) (closeConnections func(), err error) {
	var closers []func()
	closeConnections = func() {
		for _, closer := range closers {
			closer()
		}
	}
	dial := func() (cluster *sdkCluster) {
		if err != nil {
			return nil
		}
		if cluster, err = dialCluster(ctx, &r.Options); err == nil {
			closers = append(closers, cluster.closeConnections)
		}
		return cluster
	}
	r.cluster = dial()
	r.loadSender = r.cluster
	if r.ClientCount > 1 {
		pool := clientPool{r.cluster}
		for len(pool) < r.ClientCount {
			pool = append(pool, dial())
		}
		r.loadSender = pool
	}
	if r.Spec.HasReactions() {
		r.payeeCluster = dial()
	}
	if err != nil || r.Interface == InterfaceSDK {
		return closeConnections, err
	}
	unary, err := r.newUnarySender(ctx)
	if err == nil {
		r.loadSender, closers = unary, append(closers, unary.closeConnections)
	}
	return closeConnections, err
}

// clientPool sends each operation through a random member, as a load balancer in front of application servers does.
type clientPool []sender

func (p clientPool) sendOperations(region int, operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	batches, indexes := make([][]*pb.Operation, len(p)), make([][]int, len(p))
	for index, operation := range operations {
		member := rand.IntN(len(p))
		batches[member], indexes[member] = append(batches[member], operation), append(indexes[member], index)
	}
	for member, batch := range batches {
		if len(batch) > 0 {
			p[member].sendOperations(region, batch, consistencyToken, func(index int, result *pb.Result) { done(indexes[member][index], result) })
		}
	}
}
