package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimeMarksStayFewAndCloseInProportionToAge(t *testing.T) {
	const arrivalsPerCut, arrivalCount = 2000, 200_000_000
	var target Store
	for count := uint64(0); count <= arrivalCount; count += arrivalsPerCut {
		target.timeMarks.addMark(timeMark{count, count})
	}
	t.Log(len(target.timeMarks), "marks")
	require.Less(t, len(target.timeMarks), 300)
	target.timeMarks = decodeTimeMarks(target.timeMarks.encodeState())
	for age := uint64(1); age <= arrivalCount; age += age/3 + 1 {
		floor := target.FindTimeFloor(arrivalCount - age)
		require.LessOrEqual(t, floor, arrivalCount-age)
		require.LessOrEqual(t, arrivalCount-age-floor, max(arrivalsPerCut, age/markDensity), "age %d", age)
	}
}
