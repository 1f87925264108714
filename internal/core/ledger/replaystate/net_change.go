package replaystate

// ObserveNetChange treats every account with a debt as changed, since a net change has no posting for a grant that it includes.
func (s *State) ObserveNetChange() {
	s.advances.changed = append(s.advances.changed, s.ListDebtors()...)
}
