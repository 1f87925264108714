package raftgroup

// StartFunc is Start with the other options of one group filled in.
type StartFunc func(machine StateMachine, onLeadership func(leading bool)) (*Group, error)
