package status

import (
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A confirmedTail has a version at every index.
type confirmedTail struct {
	emptyTail
	confirmed uint64
}

func (t *confirmedTail) Covering(index uint64) (_, version uint64) { return 0, max(index, t.confirmed) }

// A keeper that is ahead of the others may prove a lower version than it has just proved. The gate can decide by either.
func TestTheFloorIsTheLowestVersionThatAnyLeaseRestsOn(t *testing.T) {
	tail := &confirmedTail{confirmed: 5}
	c := New(Config{
		Credentials: must(must(pki.NewAuthority()).Issue(pki.Identity{Name: "a/k", Role: pki.Keeper})), Clock: clock.New(time.Second), Tail: tail,
		Self: func() *tollgatev1.KeeperStatus { return new(tollgatev1.KeeperStatus) },
	})
	c.started -= leaseBound
	leases, arrived := c.Open("a/gate"), c.now()+time.Hour // so that no lease ends during the test
	for _, step := range []struct{ needed, want uint64 }{{9, 9}, {3, 5}, {9, 9}} {
		if _, version := leases.Prove(arrived, step.needed); version != step.want {
			t.Errorf("a proof that needs %d names %d, want %d", step.needed, version, step.want)
		}
	}
	tail.confirmed = 9
	if floor := c.View().Floor; floor != 5 {
		t.Errorf("the floor is %d, though a lease may rest on 5", floor)
	}
}
