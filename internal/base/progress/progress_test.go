package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPlainOutputHasOneLinePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		display := NewDisplay(&output)
		display.StartPhase("import", 200)
		display.UpdatePhase(10, nil)
		time.Sleep(lineInterval)
		display.UpdatePhase(50, nil)
		display.UpdatePhase(60, nil)
		time.Sleep(lineInterval)
		display.UpdatePhase(250, func() string { return "3 errors" })
		display.FinishPhase()
		require.Equal(t, "import\nimport: 25%, 50 of 200\nimport: 100%, 3 errors\n", output.String())
	})
}
