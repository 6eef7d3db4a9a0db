package replog

import (
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// slowTape takes a while over every batch.
type slowTape struct {
	tape
	takes time.Duration
}

func (m *slowTape) Apply(entries []Entry, at *nodev1.Position) ([]any, error) {
	time.Sleep(m.takes)
	return m.tape.Apply(entries, at)
}

func TestAKeeperExitsIfItsStateIsStuckAndNotIfItIsBusy(t *testing.T) {
	for changes, wantExit := range map[int]bool{1: true, 500: false} {
		synctest.Test(t, func(t *testing.T) {
			exits := make(chan int, 1)
			l := &Log{Config: Config{Logger: quiet}, machine: &slowTape{takes: 2 * time.Minute}, exit: func(code int) { exits <- code }}
			b := new(replica.Batch)
			for range changes {
				b.Entries = append(b.Entries, Entry{Payload: []byte("x")})
			}
			must(l.applyOne(b))
			time.Sleep(time.Hour)
			if exited := len(exits) > 0; exited != wantExit {
				t.Errorf("%d changes took two minutes, and it exited: %v", changes, exited)
			}
		})
	}
}

// The log's time drives work too, such as retiring the accounts of a large plan's limits.
func TestAKeeperThatCatchesUpOnManyTicksIsNotTakenToBeStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exits := make(chan int, 1)
		l := &Log{Config: Config{Logger: quiet}, machine: &slowTape{takes: 2 * time.Minute}, exit: func(code int) { exits <- code }}
		must(l.applyOne(&replica.Batch{Entries: make([]Entry, 4000)}))
		if len(exits) > 0 {
			t.Error("it exited, and would do so again over the same batch")
		}
	})
}
