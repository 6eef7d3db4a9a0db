package archive

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// openBesideAnother opens an archive whose cluster has one other keeper, and returns that one's credentials and listener too.
func openBesideAnother(t *testing.T) (*Archive, *pki.Credentials, net.Listener) {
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
	return a, other, l
}

// The other keeper is slow to send the one file of its first list, and more may have changed there meanwhile.
func TestAKeeperIsNotLevelOnAnOldList(t *testing.T) {
	t.Parallel()
	a, other, l := openBesideAnother(t)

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

// The other keeper answers only once it has been asked for several files, as if it were very far away.
func TestALongHistoryIsNotCopiedAtARoundTripForEachFile(t *testing.T) {
	t.Parallel()
	a, other, l := openBesideAnother(t)

	data, _ := encodeSheet(nil, nil)
	list := &nodev1.ArchiveList{Generation: 1}
	for ago := range int64(2 * fewFiles) {
		list.Names = append(list.Names, newFile(key{daySheet, dayOf(time.Now()) - ago, 1}, 1, data).String())
	}
	var overlapped atomic.Bool
	lanes := link.NewServer(other)
	lanes.Handle(lane, pki.Keeper, func(ctx context.Context, conn *link.Conn) {
		var asked []string
		for r := new(nodev1.ArchiveRequest); conn.Recv(r) == nil; {
			if r.File == "" && r.After == 0 {
				conn.Send(list)
			} else if r.File != "" {
				asked = append(asked, r.File)
			}
			if len(asked) >= 4 || overlapped.Load() {
				overlapped.Store(true)
				for ; len(asked) > 0; asked = asked[1:] {
					_ = sendChunks(conn, asked[0], data)
				}
			}
		}
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { lanes.Serve(t.Context(), l) })
	running.Go(func() { a.copier.run(t.Context()) })

	hasAll := func() bool { files, _ := a.folder.since(0); return len(files) == len(list.Names) }
	if await(t.Context(), time.Minute, hasAll); !hasAll() {
		t.Errorf("the files were not all copied; several were asked for at once: %v", overlapped.Load())
	}
}
