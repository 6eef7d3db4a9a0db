package stream

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/overload"
)

func TestAFloodOutlastsItsWorkersButNotASilence(t *testing.T) {
	st := &stream{service: &service{tenants: overload.NewTenants()}}
	workerSheds := func(now time.Duration) bool {
		s := st.takeShedder()
		defer st.leaveShedder(s)
		return s.Begin(100*time.Millisecond, now) && s.Sheds(nil)
	}
	now := time.Duration(0)
	for ; !workerSheds(now); now += 5 * time.Millisecond {
		if now > time.Second {
			t.Fatal("calls have waited too long for a second, and no worker has shed one")
		}
	}
	if workerSheds(now + 2*time.Second) {
		t.Error("a burst was shed for a flood that had ended")
	}
}
