package archive

import (
	"testing"
	"time"
)

func TestNoKeyIsCalledUnusedIfAGateMayHaveLostItsUse(t *testing.T) {
	for ending, end := range map[string]func(*rig){
		"stop":         func(r *rig) { r.stops(1) },
		"seen crash":   func(r *rig) { r.gateDied("a/gate", 1) },
		"unseen crash": func(r *rig) { r.follows(2, 1); r.stops(2) },
		"silence":      func(*rig) {},
	} {
		t.Run(ending, func(t *testing.T) {
			r := newRig(t)
			r.runs(1)
			old := time.UnixMilli(r.position.Time)
			end(r)
			for range 3 { // until the store has let go of what is over
				r.turn()
				r.pass(time.Hour)
			}
			if got := r.mayHaveLostUses(0, old); got != (ending != "stop") {
				t.Errorf("the use of a key from while the gate ran is in doubt: %v", got)
			}
			if r.mayHaveLostUses(0, old.Add(10*time.Minute)) {
				t.Error("the use of a later key is in doubt")
			}
		})
	}
}
