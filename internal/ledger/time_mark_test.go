package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimeMarksStayFewAndCloseInProportionToAge(t *testing.T) {
	const arrivalsPerCut, arrivalCount = 2000, 200_000_000
	var target Ledger
	for count := uint64(0); count <= arrivalCount; count += arrivalsPerCut {
		target.History.timeMarks.addMark(timeMark{count, count})
	}
	t.Log(len(target.History.timeMarks), "marks")
	require.Less(t, len(target.History.timeMarks), 300)
	target.History.timeMarks = decodeTimeMarks(target.History.timeMarks.encodeState())
	for age := uint64(1); age <= arrivalCount; age += age/3 + 1 {
		floor := target.History.FindTimeFloor(arrivalCount - age)
		require.LessOrEqual(t, floor, arrivalCount-age)
		require.LessOrEqual(t, arrivalCount-age-floor, max(arrivalsPerCut, age/markDensity), "age %d", age)
	}
}
