package sim

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

const (
	closingAccountCount = 40
	// closingWindowSize of those accounts are in use at a time, of which the first half has been closed.
	closingWindowSize = 8
)

// getClosingWindow returns the accounts that were closed last, and those that are next.
func (t *randomTraffic) getClosingWindow() accountRange {
	start := t.closing.start + checker.AccountIndex(min(max(0, t.closingCount-closingWindowSize/2), closingAccountCount-closingWindowSize))
	return accountRange{start, start + closingWindowSize}
}

// sendClosureProbe sends a closure, or a request on an account that is about to be closed or has just been. Only the final verification
// learns of the forwarding transfers, without which the checker cannot explain the balances.
func (t *randomTraffic) sendClosureProbe() {
	s, random, window := t.s, t.s.random, t.getClosingWindow()
	if s.options.SkipsVerification || s.cluster.GetClusterVersion() < version.V6 && !random.drawChance(0.1) {
		return
	}
	account := t.drawAccount(drawElement(random, window, window, window, t.closing))
	switch draw := random.IntN(100); {
	case draw < 12:
		t.sendClosures(window)
	case draw < 35:
		t.sendPayment(t.drawTransfer(window, window))
	case draw < 55:
		t.sendPayment(checker.Write{Kind: drawElement(random, pb.PaymentKind_deposit, pb.PaymentKind_withdrawal), Account: account, Amount: t.drawAmount()})
	case draw < 70:
		transfer := t.drawTransfer(window, t.card)
		t.sendCardFlow(checker.NewHold(s.mintOrderedID(t.drawRegion()), transfer.Account, transfer.Payee, t.drawAmount(), t.drawHoldTimeout()))
	case draw < 78:
		t.sendTransaction(t.drawLegs(window, window))
	case draw < 84:
		t.sendFreezeFlow(account)
	default:
		s.client.readAccount(reader{region: t.drawRegion()}, account, t.accountIDs[account])
	}
}

// sendClosures closes the next accounts. Closures that are sent together mostly come from different regions, and so are concurrent.
func (t *randomTraffic) sendClosures(window accountRange) {
	random := t.s.random
	newClosure := func(account, successor checker.AccountIndex) checker.Write {
		for successor == account {
			successor = t.drawAccount(t.closing)
		}
		return checker.Write{Kind: pb.PaymentKind_closure, Account: account, Payee: successor}
	}
	next := t.closing.start + checker.AccountIndex(min(t.closingCount, closingAccountCount-closingWindowSize/2))
	later := accountRange{next + 1, window.end}
	switch draw := random.IntN(100); {
	case draw < 20: // It may be refused, or replace a successor.
		t.sendPayment(newClosure(t.drawAccount(window), t.drawAccount(drawElement(random, window, window, t.late))))
	case draw < 40:
		length := checker.AccountIndex(2 + random.IntN(2))
		for offset := range length {
			t.sendPayment(newClosure(next+offset, next+(offset+1)%length))
		}
		t.closingCount += int(length)
	case draw < 55:
		t.sendRestrictionDuringTransaction(newClosure(next, t.drawAccount(later)))
		t.closingCount++
	default:
		for range drawElement(random, 1, 1, 2, 3) {
			t.sendPayment(newClosure(next, t.drawAccount(later)))
		}
		t.closingCount++
	}
}

// recordForwardings waits until the closed accounts have forwarded all that they must, and passes those transfers to the checker. It runs
// once every outcome is known, and reports whether there is a closure.
func (f *feedReader) recordForwardings() (hasClosure bool) {
	s, consumer := f.s, checker.NewFeedConsumer(f.s.scenario.topology.Regions)
	for _, sent := range s.client.payments {
		hasClosure = hasClosure || sent.Kind == pb.PaymentKind_closure
	}
	if !hasClosure {
		return false
	}
	for deadline := s.now + convergenceLimit; ; s.runFor(statusPollInterval) {
		f.readToEnd()
		consumer.ApplyChanges(f.changes)
		if err := consumer.FindUnforwardedAccount(); err == nil {
			break
		} else if s.now > deadline {
			failRun("%v after the regions converged: %v", convergenceLimit, err)
		}
	}
	s.waitForConvergence()
	changes := f.changes
	if s.counters["sim_feed_rewinds"] > 0 {
		// A rewind keeps changes by their time, and reads the others again, which loses the order of arrival.
		reread := &feedReader{s: s, region: f.region, partition: f.partition}
		reread.readToEnd()
		changes = reread.changes
	}
	s.checker.RecordForwardings(f.region, changes, s.now)
	return true
}
