package archive

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The other keeper is slow to send the one file of its first list, and more may have changed there meanwhile.
func TestAKeeperIsNotLevelOnAnOldList(t *testing.T) {
	t.Parallel()
	ca, err := pki.NewAuthority()
	check(t, err)
	other, err := ca.Issue(pki.Identity{Name: "b/keeper", Role: pki.Keeper})
	check(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	a := openAt(t, t.TempDir(), time.Now())
	a.Credentials, err = ca.Issue(pki.Identity{Name: "a/keeper", Role: pki.Keeper})
	check(t, err)
	a.Members = func() []*nodev1.Member { return []*nodev1.Member{{Name: "b/keeper", Address: l.Addr().String()}} }
	a.CatchingUp = func() bool { return false }

	const generation = 5
	data, _ := encodeSheet(nil, nil)
	name := newFile(key{daySheet, dayOf(time.Now()), 1}, 1, data).String()
	silentAfterOld, lanes := make(chan bool, 1), link.NewServer(other)
	lanes.Handle(lane, pki.Keeper, func(ctx context.Context, conn *link.Conn) {
		for r := new(nodev1.ArchiveRequest); conn.Recv(r) == nil; {
			if r.File != "" {
				time.Sleep(freshList)
				_ = sendChunks(conn, name, data)
				continue
			}
			if r.After > 0 {
				select {
				case silentAfterOld <- len(a.Silent()) > 0:
				default:
				}
			}
			if r.After < generation {
				conn.Send(&nodev1.ArchiveList{Generation: generation, Names: []string{name}})
			}
		}
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { lanes.Serve(t.Context(), l) })
	running.Go(func() { a.copier.run(t.Context()) })

	if !<-silentAfterOld {
		t.Error("the keeper is level on a list that took long to copy")
	}
	isLevel := func() bool { return len(a.Silent()) == 0 }
	if await(t.Context(), time.Minute, isLevel); !isLevel() {
		t.Error("the keeper is not level after a fresh list")
	}
}
