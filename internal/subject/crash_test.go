package subject

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// In the control the gate stops cleanly.
func TestACrashShutsNoSubjectOut(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, crashes bool) {
		if crashes && knownbug.Shows(t, "crash-closes-subjects", "tenants are shut out") {
			return
		}
		r := newRegion(t, 2)
		ids := r.dailyLimits()
		if r.run(5 * time.Second); crashes {
			r.gates[0].kill()
		} else {
			r.gates[0].stop()
		}
		r.announce()
		r.run(10 * time.Second)
		r.wantNoneShutOut(ids)
	})
}
