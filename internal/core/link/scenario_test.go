package link_test

import (
	"testing"

	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
)

// The output lists each change of a link's state. The command toggle-statuses adds or removes the outgoing statuses.
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 1, func(s *shardtest.Scenario) shardtest.Component {
		states := make([]link.State, len(shardtest.RegionNames))
		return shardtest.Component{
			Commands: map[string]func(){"toggle-statuses": func() { s.LogsStatuses = !s.LogsStatuses }},
			Tick: func() {
				for region := 1; region < len(states); region++ {
					if state := s.Links.GetState(region); state != states[region] {
						states[region] = state
						s.LogEventf("%s is %v", shardtest.RegionNames[region], state)
					}
				}
			},
		}
	})
}
