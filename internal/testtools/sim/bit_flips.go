package sim

import (
	"bytes"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
)

const (
	diskBlockSize = 4096
	// scrubTimeoutSteps bounds the time in which the scrub must find and repair a flipped bit, in scrub intervals.
	scrubTimeoutSteps = 3000
)

// flippedBit is a bit that flipBits has inverted.
type flippedBit struct {
	target   *node
	name     string
	offset   int
	original byte
}

func isHistoryFile(name string) bool {
	_, kind, isShardFile := checkpoint.ParseFileName(name)
	return isShardFile && kind == checkpoint.FileHistory
}

// flipBits damages files of any kind on several nodes of a region at once. None of them may discard its disk for that.
func (i *injector) flipBits() {
	s, home := i.s, i.drawRegion()
	if s.random.drawChance(0.6) {
		i.stopNodes(i.drawSubset(home.nodes), drawElement(s.random, (*node).cutPower, (*node).killProcess))
	}
	for range drawLogUniform(s.random, 2, 16) {
		target := drawElement(s.random, removeGateways(home.nodes)...)
		names, _ := target.disk.List() // It cannot fail in memory.
		if names = slices.DeleteFunc(names, func(name string) bool { return len(target.disk.GetContent(name)) == 0 }); len(names) == 0 {
			continue
		}
		flip := flippedBit{target: target, name: drawElement(s.random, names...)}
		content := target.disk.GetContent(flip.name)
		if flip.offset = s.random.IntN(len(content)); i.isRepairable(flip) {
			s.logger.Info("flip bit", "node", target.name, "file", flip.name, "offset", flip.offset)
			s.counters["sim_flipped_bits"]++
			flip.original = content[flip.offset]
			content[flip.offset] ^= 1 << s.random.IntN(8)
			i.flips = append(i.flips, flip)
		}
	}
}

// isRepairable allows one flip per block of a write-ahead log. A block of history must be intact on all replicas before, since
// other faults may destroy one more copy.
func (i *injector) isRepairable(flip flippedBit) bool {
	start := flip.offset / diskBlockSize * diskBlockSize
	if !isHistoryFile(flip.name) {
		return !slices.ContainsFunc(i.flips, func(earlier flippedBit) bool {
			return earlier.target == flip.target && earlier.name == flip.name && earlier.offset/diskBlockSize*diskBlockSize == start
		})
	}
	var copies [][]byte
	for _, holder := range i.s.regions[flip.target.id.Region()].nodes {
		if content := holder.disk.GetContent(flip.name); !holder.isAbsent && len(content) >= start+diskBlockSize {
			copies = append(copies, content[start:][:diskBlockSize])
		} else if holder == flip.target {
			return false
		}
	}
	return len(copies) >= config.ReplicaCount && len(slices.CompactFunc(copies, bytes.Equal)) == 1 && !isZero(copies[0])
}

// isZero reports whether data is from a hole. A block of history has a checksum, and so is never all zeros.
func isZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// isDeleted reports whether the block is in the hole that archived history leaves at the start of a file. Any other block of zeros
// is still damaged.
func (f flippedBit) isDeleted() bool {
	content := f.target.disk.GetContent(f.name)
	return f.target.s.scenario.tuning.LocalHistory > 0 && isZero(content[:min(len(content), (f.offset/diskBlockSize+1)*diskBlockSize)])
}

func (f flippedBit) isPresent() bool {
	content := f.target.disk.GetContent(f.name)
	return !f.target.isAbsent && f.offset < len(content) && content[f.offset] != f.original && !f.isDeleted()
}

// verifyRepairs requires that every flipped bit of history is restored, whether or not a client has read it. With the
// default scrub interval that would take minutes, so such a scenario is not checked.
func (i *injector) verifyRepairs() {
	timeout := scrubTimeoutSteps * i.s.scenario.tuning.ScrubInterval
	deadline := i.s.now + timeout
	for _, flip := range i.flips {
		for timeout > 0 && isHistoryFile(flip.name) && flip.isPresent() {
			if i.s.now > deadline {
				failRun("%s has not repaired offset %d of %s within %v", flip.target.name, flip.offset, flip.name, timeout)
			}
			i.s.runFor(100 * time.Millisecond)
		}
	}
}
