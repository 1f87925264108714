package timing

import "time"

// MaxSessionLag is how far behind its shard a replica may be, and still answer a session read.
const MaxSessionLag = time.Second
