package config_test

import (
	"testing"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

// BenchmarkReceive measures what the event loop of each of 1,000 nodes spends on one change.
func BenchmarkReceive(b *testing.B) {
	running := configtest.NewCluster(200, 200, 3, "us", "eu", "sa", "ap", "af")
	for region := range running.Regions {
		running = running.NewRegionSuccessor(region)
	}
	next := running.NewRegionSuccessor(0)
	content := next.Encode()
	for name, run := range map[string]func(){
		"parse": func() { _, _ = config.Parse(content) }, "merge": func() { _, _ = running.MergeAtNode(next, 0) },
		"digest": func() { next.ComputeDigest() }, "encode": func() { next.Encode() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
