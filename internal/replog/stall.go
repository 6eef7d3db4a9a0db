package replog

import (
	"time"

	"github.com/tollgate/tollgate/internal/replog/replica"
)

const (
	// longestEntry is well above what keepers admit into one entry.
	longestEntry = time.Second
	// longestTick is above the work that the log's time drives in an entry with no change.
	longestTick = 50 * time.Millisecond
)

// applyLimit is how long a batch may take. A keeper that catches up gets many entries at once, and small ones may be costly.
func applyLimit(b *replica.Batch) time.Duration {
	limit := stallLimit
	for _, e := range b.Entries {
		if len(e.Payload) > 0 {
			limit += longestEntry
		} else {
			limit += longestTick
		}
	}
	return limit
}
