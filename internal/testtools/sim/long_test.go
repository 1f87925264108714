package sim

import "woodhaven.example/escrowdb/internal/testtools/longtests"

var skipUnlessLongTestsFit = longtests.SkipUnlessTimeoutSuffices
