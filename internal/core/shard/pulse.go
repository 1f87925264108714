package shard

import "woodhaven.example/escrowdb/internal/core/hub"

// ObservePulse is called after the messages of a pulse. The answer then waits for the Raft round that those call for.
func (l *Leader) ObservePulse() {
	l.cuts.isReportAwaited = l.cuts.proposedNumber > l.cuts.appliedNumber
	if !l.isCommittingPulse && (l.credits.IsAwaitingCommit() || l.cuts.isReportAwaited) {
		l.isCommittingPulse = true
		l.group.Read(func() { l.isCommittingPulse = false })
	}
}

// IsCommittingPulse implements hub.Participant.
func (l *Leader) IsCommittingPulse() bool { return l.isCommittingPulse }

// NeedsAnswer implements hub.Participant.
func (l *Leader) NeedsAnswer() bool {
	return l.credits.NeedsAnswer() || l.creditBarrier.NeedsAnswer() || l.cuts.isReportDue(0)
}

// FillAnswer implements hub.Participant.
func (l *Leader) FillAnswer(getEnvelope hub.EnvelopeGetter) {
	l.credits.FillAnswer(getEnvelope)
	l.creditBarrier.FillAnswer(getEnvelope)
	if l.cuts.isReportDue(l.turn.Tuning.PulseInterval) {
		l.cuts.sendReport(getEnvelope)
	}
}

// FillReplies implements hub.Participant.
func (l *Leader) FillReplies(getEnvelope hub.EnvelopeGetter) {
	if l.credits.FillEnds(getEnvelope); l.cuts.isReportDue(0) {
		l.cuts.sendReport(getEnvelope)
	}
}

// RepeatMessages implements hub.Participant.
func (l *Leader) RepeatMessages() {
	for shard := range l.turn.ShardCount {
		l.credits.ResendCredits(shard)
	}
	l.creditBarrier.RepeatRound()
	l.cuts.requestReport()
}
