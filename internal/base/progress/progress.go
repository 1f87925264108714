// Package progress shows how far a long command has come.
package progress

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const (
	// UnknownTotal marks a phase whose length is not known in advance.
	UnknownTotal = -1

	barInterval  = 200 * time.Millisecond
	lineInterval = 2 * time.Second
)

// Display shows a bar on a terminal, and writes plain lines to any other output. Write errors are ignored.
type Display struct {
	output     io.Writer
	isTerminal bool
	bar        *progressbar.ProgressBar
	phase      string
	total      int64
	updatedAt  time.Time
}

// NewDisplay returns a Display that writes to output, which may be nil.
func NewDisplay(output io.Writer) *Display {
	if output == nil {
		output = io.Discard
	}
	file, isFile := output.(*os.File)
	return &Display{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

// StartPhase finishes the current phase, and starts one of total steps.
func (p *Display) StartPhase(phase string, total int64) {
	p.FinishPhase()
	p.phase, p.total, p.updatedAt = phase, total, time.Now()
	_, _ = fmt.Fprintln(p.output, phase)
	if p.isTerminal && total != UnknownTotal {
		p.bar = progressbar.NewOptions64(total, progressbar.OptionSetWriter(p.output), progressbar.OptionSetWidth(15),
			progressbar.OptionShowDescriptionAtLineEnd(), progressbar.OptionSetPredictTime(false), progressbar.OptionClearOnFinish())
	}
}

// UpdatePhase is cheap unless an update is due. describe may be nil.
func (p *Display) UpdatePhase(current int64, describe func() string) {
	if age := time.Since(p.updatedAt); age < barInterval || (p.bar == nil && age < lineInterval) {
		return
	}
	p.updatedAt, current = time.Now(), min(max(current, 0), p.total)
	description := fmt.Sprintf("%d of %d", current, p.total)
	if describe != nil {
		description = describe()
	}
	if p.bar == nil {
		_, _ = fmt.Fprintf(p.output, "%s: %.0f%%, %s\n", p.phase, 100*float64(current)/float64(p.total), description)
		return
	}
	p.bar.Describe(description)
	_ = p.bar.Set64(current)
}

// FinishPhase removes the bar.
func (p *Display) FinishPhase() {
	if p.bar != nil {
		_ = p.bar.Finish()
		p.bar = nil
	}
}
