package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// Every clock leaps a day ahead, and that day is spent. In the control the time is put back, and no backup is restored.
func TestADayThatWasSpentAheadOfTimeIsNotDealtAgainAfterARestore(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, restored bool) {
		if restored && knownbug.Shows(t, "future-windows", "allowed 101 units of a window whose limit was never over 100") {
			return
		}
		w := newWorld(t, 1, day, 2, 1)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		left, restore := w.now(), w.backUp()
		w.leap(left.Add(24 * time.Hour))
		leaptTo := w.now()
		w.run(3 * time.Second)
		w.gates[0].spends(100)
		for len(w.gates) > 0 {
			w.gates[0].kill()
		}
		if restored {
			w.origin += left.Add(time.Minute) - w.now()
			restore()
		} else {
			w.putBack(leaptTo, left.Add(time.Minute))
		}
		g := w.startGate("east/gate-0")
		w.leap(leaptTo)
		w.run(5 * time.Second)
		w.record(0, day.At(leaptTo)).lost = 100 // so that the judge accepts limit_reached
		g.spends(0)
	})
}
