package token

import (
	"fmt"
	"slices"
	"strings"
)

// MinRestoreShift is the least amount by which a restore raises the later components of its region.
const MinRestoreShift = 1 << 56

// MinHistoryID is below every history ID, and above every loss mark.
const MinHistoryID = 1 << 40

// maxHistoryID is above every history ID, and below every timestamp.
const maxHistoryID = 1 << 50

// FindHistoryID returns the history ID in components and its index, or 0 and -1. It follows the regions' components, and is a
// time in milliseconds, whereas those are in nanoseconds.
func FindHistoryID(components []uint64) (historyID uint64, index int) {
	if index = slices.IndexFunc(components, func(component uint64) bool { return MinHistoryID <= component && component < maxHistoryID }); index < 0 {
		return 0, -1
	}
	return components[index], index
}

// FitsRegionCount reports whether the timestamps, history ID and loss mark of components have the indexes for regionCount regions.
func FitsRegionCount(components []uint64, regionCount int) bool {
	for index, component := range components {
		switch {
		case component >= maxHistoryID && index >= regionCount,
			MinHistoryID <= component && component < maxHistoryID && index != regionCount,
			0 < component && component < MinHistoryID && index >= regionCount && index != regionCount+1:
			return false
		}
	}
	return true
}

// IsLossPending takes the loss mark, which follows the history ID. It is odd if a write has replaced the component of a lost one, and
// no read has reported that. The report raises it by 1, so clients merge marks by their maximum, like every component.
func IsLossPending(mark uint64) bool { return mark%2 == 1 }

// MarkLoss returns the lowest pending loss mark that is at least mark.
func MarkLoss(mark uint64) uint64 { return mark | 1 }

const replacementPrefix = "; to read the restored state, use the consistency token "

// FormatLostMessage returns the error message for a token whose write a restore of region may have lost.
func FormatLostMessage(region string, replacement []uint64) string {
	return fmt.Sprintf("a restore of region %s may have lost the write of this consistency token%s%s", region, replacementPrefix,
		Format(replacement))
}

// FindReplacement returns the token in a result of FormatLostMessage, and "" for any other message.
func FindReplacement(message string) string {
	_, replacement, _ := strings.Cut(message, replacementPrefix)
	return replacement
}

const lossMarkPrefix, gapEndsPrefix = " (its loss mark is ", " (the gap ends are "

// AddLossMark inserts marked, a token with nothing but a history ID and a pending loss mark, into a result of FormatLostMessage. A client
// that merges it keeps the report of the loss when it replaces the lost components.
func AddLossMark(message string, marked []uint64) string {
	return addAnnotation(message, lossMarkPrefix, marked)
}

// FindLossMark returns the token that AddLossMark has inserted into message, or "".
func FindLossMark(message string) string { return findAnnotation(message, lossMarkPrefix) }

// AddGapEnds inserts gapEnds, the arguments of MarkComponent by region, into a result of FormatLostMessage.
func AddGapEnds(message string, gapEnds []uint64) string {
	return addAnnotation(message, gapEndsPrefix, gapEnds)
}

// FindGapEnds returns the text of the vector that AddGapEnds has inserted into message, or "".
func FindGapEnds(message string) string { return findAnnotation(message, gapEndsPrefix) }

func addAnnotation(message, prefix string, components []uint64) string {
	text := Format(components)
	if text == "" {
		return message
	}
	return strings.Replace(message, replacementPrefix, prefix+text+")"+replacementPrefix, 1)
}

func findAnnotation(message, prefix string) string {
	_, remainder, _ := strings.Cut(message, prefix)
	text, _, _ := strings.Cut(remainder, ")")
	return text
}
