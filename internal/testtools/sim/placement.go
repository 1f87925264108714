package sim

import (
	"slices"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

// drawRightsRegions returns any list of distinct regions, the empty one included.
func (s *simulation) drawRightsRegions() (names []string) {
	for _, region := range s.random.Perm(s.countServingRegions())[:s.random.IntN(min(s.countServingRegions(), 3)+1)] {
		names = append(names, s.scenario.topology.Regions[region])
	}
	return names
}

func (t *randomTraffic) drawRightsTerms() *checker.Terms {
	return &checker.Terms{RightsRegions: strings.Join(t.s.drawRightsRegions(), " ")}
}

// sendPlacementProbe sends a hint, or concurrent changes of an account's rights regions.
func (t *randomTraffic) sendPlacementProbe() {
	random, account := t.s.random, t.drawAccount(drawElement(t.s.random, t.card, t.closed, t.late))
	if random.drawChance(0.6) {
		for range 1 + random.IntN(2) {
			t.sendPayment(checker.Write{Kind: pb.PaymentKind_rights_change, Account: account, Terms: t.drawRightsTerms()})
		}
		return
	}
	region, request := t.drawRegion(), new(wire.Request)
	requireValid(t.s.regions[region].converter.ConvertPlacementHint(&pb.PlacementHint{
		AccountId: t.accountIDs[account], Region: drawElement(random, t.s.listServingRegionNames()...),
		Amount: drawElement(random, 0, t.drawAmount()), DurationSeconds: uint32(drawLogUniform(random, 1, 100)),
	}, request))
	t.s.sendRequest(t.s.drawEntryNode(region), request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
		if response.GetCode() == wire.Code_OK {
			t.s.counters["sim_hints"]++
		}
	})
}

// hasMisplacedRights reports whether a region that is neither listed nor hinted has a share of account.
func (s *simulation) hasMisplacedRights(account *pb.Account) bool {
	var allowed []string
	for _, name := range account.GetRightsRegions() {
		region, _ := s.cluster.FindRegion(name)
		allowed = append(allowed, s.cluster.Regions[s.getServingRegion(region)].Name)
	}
	for region, share := range account.GetRights() {
		isHinted := slices.ContainsFunc(account.GetPlacementHints(), func(hint *pb.PlacementHint) bool { return hint.GetRegion() == region })
		if share != "0" && len(allowed) > 0 && !slices.Contains(allowed, region) && !isHinted {
			return true
		}
	}
	return false
}

// verifyPlacements requires that every region has the rights regions that the feed gives, and that the rights move there.
func (f *feedReader) verifyPlacements() {
	s, consumer := f.s, checker.NewFeedConsumer(f.s.scenario.topology.Regions)
	consumer.ApplyChanges(f.changes)
	var accountIDs []string
	for _, change := range f.changes {
		if len(change.GetRightsRegions()) > 0 && !slices.Contains(accountIDs, change.GetAccountId()) {
			accountIDs = append(accountIDs, change.GetAccountId())
		}
	}
	for region := range s.regions {
		var reads []*pb.Operation
		for _, accountID := range accountIDs {
			reads = append(reads, &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: accountID}}})
		}
		for deadline := s.now + recoveryTimeout; ; s.runFor(statusPollInterval) {
			results := blockingCluster{s}.Execute(region, reads)
			index := slices.IndexFunc(results, func(result *pb.Result) bool {
				account := result.GetAccount()
				if expected := consumer.GetRightsRegions(account.GetId()); !slices.Equal(expected, account.GetRightsRegions()) {
					failRun("region %d has {%v}, and the feed gives the rights regions %q", region, account, expected)
				}
				return account == nil || (s.scenario.tuning.RightsPolicy == "" && s.hasMisplacedRights(account))
			})
			if index < 0 {
				break
			}
			if s.now > deadline {
				failRun("after %v, region %d returns {%v}, expected rights only in the rights regions", recoveryTimeout, region, results[index])
			}
		}
	}
	s.counters["sim_placed_accounts"] += uint64(len(accountIDs))
}

// drawRightsChange returns a write that sets the rights regions of an account.
func (w *restoreWorkload) drawRightsChange(accountID string) *replayedWrite {
	write := w.newWrite(accountID)
	write.operation.Request = &pb.Operation_SetRightsRegions{
		SetRightsRegions: &pb.SetRightsRegionsRequest{AccountId: accountID, Id: write.id, RightsRegions: w.s.drawRightsRegions()},
	}
	return write
}

// checkRightsRegions requires those of a run without the loss.
func (l *regionLoss) checkRightsRegions(account *pb.Account) {
	var expected []string
	for _, write := range slices.Concat(l.rounds...) {
		if opening, change := write.operation.GetCreateAccount(), write.operation.GetSetRightsRegions(); opening.GetId() == account.GetId() {
			expected = opening.GetRightsRegions()
		} else if change.GetAccountId() == account.GetId() {
			expected = change.GetRightsRegions()
		}
	}
	if !slices.Equal(expected, account.GetRightsRegions()) {
		failRun("after a restore and a replay, {%v} does not have the rights regions %q", account, expected)
	}
}
