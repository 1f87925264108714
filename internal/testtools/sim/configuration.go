package sim

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

// operator makes and checks the configuration changes of a run.
type operator struct {
	s *simulation
	// regions is empty without Options.ChangeMembership.
	regions []*regionOperator
	// split is nil unless the run splits its shards.
	split *splitOperator
	// retirement is nil unless the run retires a region.
	retirement *retirementOperator
	// addition is nil unless the run adds a region.
	addition *additionOperator
	// memberships holds every membership that a node has run.
	memberships map[membershipKey]*config.Region
	// observedDigests holds the digests of the configurations that simulation.cluster includes.
	observedDigests map[uint64]bool
	// isTokenValid is the expected state of each token, by hash.
	isTokenValid        map[string]bool
	revokedCertificates []string
	// isUpgrading means that the cluster version has yet to be raised.
	isUpgrading bool
	// clockError is that of the machine that runs a restore.
	clockError time.Duration
	// isAwaitingRecovery suspends new membership changes, since a region counts as recovered only while no replica moves.
	isAwaitingRecovery bool
}

type membershipKey struct {
	region                  int
	restoreVersion, version uint64
}

// startOperator must precede newNetwork.
func startOperator(s *simulation) *operator {
	o := &operator{s: s, memberships: map[membershipKey]*config.Region{}, observedDigests: map[uint64]bool{}, isTokenValid: map[string]bool{}}
	o.split, o.retirement = newSplitOperator(s), newRetirementOperator(s)
	if s.options.ChangeMembership {
		for _, region := range s.random.Perm(len(s.regions))[:min(2, len(s.regions))] {
			started := &regionOperator{s: s, region: region}
			o.regions = append(o.regions, started)
			s.addSpareNodes(region, spareNodeCount)
			s.scheduleAfter(operatorInterval, started.runStep)
		}
	}
	return o
}

// storeCluster writes the node's configuration file, which may fail or be cut short by a crash.
func (n *node) storeCluster(cluster *config.Cluster) {
	if n.s.random.drawChance(0.7) {
		n.cluster = cluster
	}
	n.s.operator.observeCluster(cluster)
}

// observeCluster takes each configuration that a node switches to. It fails the run if a region's membership has forked.
func (o *operator) observeCluster(cluster *config.Cluster) {
	digest := cluster.ComputeDigest()
	if o.observedDigests[digest] {
		return
	}
	o.observedDigests[digest], o.s.cluster = true, o.s.cluster.Merge(cluster)
	for index := range cluster.Regions {
		region := &cluster.Regions[index]
		key := membershipKey{index, region.Restore.Version, region.Version}
		if known := o.memberships[key]; known == nil {
			o.memberships[key] = region
			o.s.logger.Info("membership", "region", region.Name, "version", region.Version, "groups", fmt.Sprint(region.Groups))
		} else if !known.HasSameMembership(region) {
			failRun("region %s has two memberships of version %d: %v and %v", region.Name, region.Version, known, region)
		}
	}
	for _, region := range o.regions {
		o.s.followMembership(region.region, cluster)
	}
	for index := 0; index < len(cluster.Regions) && o.split != nil; index++ {
		o.s.followMembership(index, cluster)
		o.s.regions[index].placement = o.s.cluster.PlaceGroups(index)
	}
}

// changeCredentials creates a token, and revokes another and a certificate, on one node.
func (o *operator) changeCredentials(target *node) {
	p := target.process
	if p == nil {
		return
	}
	p.enqueueInput(func() {
		next, number := p.host.Cluster.NewSuccessor(), len(o.revokedCertificates)
		if len(next.Tokens) > 0 {
			index := o.s.random.IntN(len(next.Tokens))
			o.isTokenValid[next.Tokens[index].SHA256] = false
			next.Tokens = slices.Delete(next.Tokens, index, index+1)
		}
		hash, serialNumber := fmt.Sprintf("%064x", number), fmt.Sprintf("%040x", number)
		next.Tokens = append(next.Tokens, config.Token{Name: fmt.Sprint(number), Scope: config.ScopeWrite, SHA256: hash})
		next.RevokedCertificates = append(next.RevokedCertificates, serialNumber)
		o.isTokenValid[hash], o.revokedCertificates = true, append(o.revokedCertificates, serialNumber)
		o.applySettings(p, next)
		o.s.counters["sim_credential_changes"]++
	})
}

// applySettings must be called in a turn of p. Like the API, it stores the node's file.
func (o *operator) applySettings(p *process, next *config.Cluster) {
	p.host.SetCluster(next)
	p.cluster, p.acceptedCluster = next, next
	o.observeCluster(next)
}

// resendSettings gives a second node the settings that only the destroyed node had stored. The real operator sends a change to every
// node that answers; this one chooses a single node, to test how changes spread.
func (o *operator) resendSettings(destroyed *node) {
	receiver := o.s.regions[destroyed.id.Region()].servers[0]
	surviving := receiver.cluster
	for _, other := range o.s.nodes {
		if !other.isAbsent {
			surviving = surviving.MergeSettings(other.cluster)
		}
	}
	if surviving.MergeSettings(destroyed.cluster).ComputeDigest() == surviving.ComputeDigest() {
		return
	}
	o.s.counters["sim_resent_settings"]++
	receiver.cluster = receiver.cluster.MergeSettings(destroyed.cluster)
	if p := receiver.process; p != nil {
		p.enqueueInput(func() { o.applySettings(p, p.host.Cluster.MergeSettings(destroyed.cluster)) })
	}
}

// proposeMembership sends a change of a region's membership to one of its nodes, once.
func (s *simulation) proposeMembership(target *node, next *config.Cluster) {
	if p := target.process; p != nil {
		p.enqueueInput(func() { p.host.ProposeMembership(next) })
	}
}

// splitConfiguration partitions the network, and meanwhile changes the credentials in two regions, and sends each two
// concurrent changes of its placement.
func (i *injector) splitConfiguration() {
	s, duration := i.s, 2*i.drawDuration()
	order := s.random.Perm(len(s.regions))
	// Both sides of the partition usually know this token.
	s.operator.changeCredentials(s.drawServer(order[0]))
	s.runFor(s.random.drawUniform(500 * time.Millisecond))
	if s.random.drawChance(0.7) {
		i.raiseCounts(s.listRegionLinks(order[0]), duration, getBlockedCount)
	} else {
		i.raiseCounts(i.drawLinks(), duration, getBlockedCount)
	}
	for _, region := range order[:min(2, len(order))] {
		s.operator.changeCredentials(s.drawEntryNode(region))
		for position := 1; position < config.ReplicaCount; position++ {
			next := s.cluster.NewRegionSuccessor(region)
			replicas := drawElement(s.random, next.Regions[region].Groups...).Replicas
			replicas[0], replicas[position] = replicas[position], replicas[0]
			s.proposeMembership(s.drawEntryNode(region), next)
		}
	}
}

// listRegionLinks returns the links between a region and all others, in both directions.
func (s *simulation) listRegionLinks(region int) (links []*link) {
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			if (from.id.Region() == region) != (to.id.Region() == region) {
				links = append(links, &s.network.links[from.index][to.index])
			}
		}
	}
	return links
}

// findUnmetCondition returns why the changes are not complete on every node, or "".
func (o *operator) findUnmetCondition() string {
	for _, region := range o.regions {
		if region.unmetCondition != "" {
			return region.unmetCondition
		}
	}
	if o.isUpgrading {
		return "no node has stored the new cluster version"
	}
	digest := o.s.cluster.ComputeDigest()
	for _, target := range o.s.nodes {
		if p := target.process; !target.isAbsent && !o.s.cluster.IsRetired(target.id.Region()) && p != nil && p.host.Cluster.ComputeDigest() != digest {
			return target.name + " lacks a change that another node has accepted"
		}
	}
	return ""
}

// waitUntilIdle runs after the heal. It requires that all nodes reach one configuration, which has every change.
func (o *operator) waitUntilIdle() {
	s := o.s
	for deadline := s.now + rebalanceTimeout; o.findUnmetCondition() != ""; s.runFor(statusPollInterval) {
		if s.now > deadline {
			failRun("the configuration changes did not finish within %v: %s", rebalanceTimeout, o.findUnmetCondition())
		}
	}
	for number, serialNumber := range o.revokedCertificates {
		hash := fmt.Sprintf("%064x", number)
		isValid := slices.ContainsFunc(s.cluster.Tokens, func(token config.Token) bool { return token.SHA256 == hash })
		if isValid != o.isTokenValid[hash] {
			failRun("the validity of token %d is %t, expected %t", number, isValid, !isValid)
		}
		if !slices.Contains(s.cluster.RevokedCertificates, serialNumber) {
			failRun("the revocation of certificate %d is undone", number)
		}
	}
}
