package archive

import (
	"net"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

func TestAUseShowsAtEveryKeeperBeforeItsBucketIsSaved(t *testing.T) {
	ca, err := pki.NewAuthority()
	check(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	members := []*nodev1.Member{{Name: "a/keeper"}, {Name: "b/keeper", Address: l.Addr().String()}}
	rigs, id := []*rig{newRig(t), newRig(t)}, policy.KeyID{1}
	saved, latest := usage.NewKeyUse(id, 100), usage.NewKeyUse(id, 101)
	for i, r := range rigs {
		r.Members = func() []*nodev1.Member { return members }
		r.Credentials, err = ca.Issue(pki.Identity{Name: members[i].Name, Role: pki.Keeper})
		check(t, err)
		_, err = r.keys.merge(bucketOf(saved), []usage.KeyUse{saved})
		check(t, err)
	}
	lanes := link.NewServer(rigs[1].Credentials)
	rigs[1].Register(lanes)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { lanes.Serve(t.Context(), l) })
	rigs[0].takeUses(latest[:])
	if isCopied, hasOthers := rigs[0].unshared.isCopied(); isCopied || !hasOthers {
		t.Error("a receipt would not wait for another keeper")
	}
	running.Go(func() { rigs[0].shareUses(t.Context()) })
	deadline := time.Now().Add(time.Minute)
	for i, r := range rigs {
		for day := usage.Day(0); day != latest.Day(); time.Sleep(time.Millisecond) {
			if day, _, _ = r.LastUse(id, time.Time{}); time.Now().After(deadline) {
				t.Fatalf("%s shows day %d", members[i].Name, day)
			}
		}
	}
}

func TestALaneThatBeginsBringsEachWaitingUseOnce(t *testing.T) {
	from, to := openAt(t, t.TempDir(), time.Now()).keys, openAt(t, t.TempDir(), time.Now()).keys
	for id := range byte(3) {
		use := usage.NewKeyUse([16]byte{id}, 100)
		from.add(use[:])
	}
	_, err := from.saveNext() // after the list was made, which so lacks that bucket
	check(t, err)
	for range 4 {
		to.addLacking(from.unspread())
	}
	if to.waiting() != 3 {
		t.Errorf("%d uses wait, and not 3", to.waiting())
	}
}

// LastUse is FindLastUses for one key.
func (a *Archive) LastUse(id policy.KeyID, created time.Time) (usage.Day, bool, error) {
	q := []UseQuery{{ID: id, Created: created}}
	a.FindLastUses(q)
	return q[0].Day, q[0].Used, q[0].Err
}
