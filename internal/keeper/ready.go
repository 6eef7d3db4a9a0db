package keeper

import (
	"context"
	"fmt"
	"net/http"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

// readyz answers 200 while this keeper can give a gate a lease: it has caught up, and has heard from a
// majority lately. It must have the history of usage too, since a rolling restart waits for that before it takes the next keeper down.
// Anybody may ask, so the answer names no other node.
func (k *keeper) readyz(running context.Context) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		proven, _ := k.log.Proven()
		switch {
		case running.Err() != nil:
			http.Error(w, "stopping", http.StatusServiceUnavailable)
		case k.log.Status().Standing != nodev1.Standing_STANDING_CURRENT:
			http.Error(w, "not caught up; `tollgate status` says what it waits for", http.StatusServiceUnavailable)
		case proven == 0 || k.clock.Now().Mono-proven > lease.Length:
			http.Error(w, "out of touch with a majority of the voters", http.StatusServiceUnavailable)
		case !k.archive.HasHistory():
			http.Error(w, "still copying the history of usage", http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ready")
		}
	}
}
