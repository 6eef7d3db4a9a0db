package pace

import (
	"crypto/tls"
	"testing"
	"time"
)

func TestBatchesArePacedLongerAndNoSooner(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{Interval / 4: batchInterval, Interval * 4 / 5: 0} {
		c := &conn{pacer: Pacer{Interval: Interval}}
		ExpectBatches(tls.Server(c, nil))
		var longest time.Duration
		for now := time.Duration(0); now < 4*window; now += gap {
			longest = max(longest, c.pacer.Pause(now, now, 1))
		}
		if longest != want {
			t.Errorf("with a message every %v, the longest pause was %v; want %v", gap, longest, want)
		}
	}
}
