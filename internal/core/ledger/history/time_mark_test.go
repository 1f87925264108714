package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestTimeMarksStayFewAndCloseInProportionToAge(t *testing.T) {
	const arrivalsPerCut, arrivalCount = 2000, 200_000_000
	target := Store{arrivalCount: arrivalCount + 1}
	for count := uint64(0); count <= arrivalCount; count += arrivalsPerCut {
		target.timeMarks.addMark(timeMark{count, count, count / 2})
	}
	t.Log(len(target.timeMarks), "marks")
	require.Less(t, len(target.timeMarks), 300)
	state := new(wire.LedgerState)
	target.timeMarks.encodeState(state)
	target.timeMarks = decodeTimeMarks(state)
	for age := uint64(1); age <= arrivalCount; age += age/3 + 1 {
		floor := target.FindTimeFloor(arrivalCount - age)
		require.LessOrEqual(t, floor, arrivalCount-age)
		require.LessOrEqual(t, arrivalCount-age-floor, max(arrivalsPerCut, age/markDensity), "age %d", age)
		require.Equal(t, floor/2, target.FindFinalTimestamp(arrivalCount-age))
	}
}
