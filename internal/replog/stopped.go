package replog

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// A Stopped is the log of a keeper that is not running.
type Stopped struct{ stored replica.Stored }

// ReadStopped reads the log in dir.
func ReadStopped(dir string) (Stopped, error) {
	d, stored, err := openDisk(vfs.Default, dir, slog.Default())
	if err == nil {
		d.close()
	}
	return Stopped{stored}, err
}

// Committed returns the index of the last entry that the keeper had recorded as committed.
func (s Stopped) Committed() uint64 { return s.stored.Hard.GetCommit() }

// PayloadsAfter returns the payloads that follow an index, committed or not.
func (s Stopped) PayloadsAfter(index uint64) (payloads [][]byte) {
	for _, e := range s.stored.Entries {
		p := new(nodev1.Proposal)
		if e.GetIndex() > index && e.GetType() == pb.EntryNormal && proto.Unmarshal(e.Data, p) == nil && len(p.GetPayload()) > 0 {
			payloads = append(payloads, p.GetPayload())
		}
	}
	return payloads
}

// WriteEmptied makes a log in dir that has no entries, and begins where a state is. It remembers all else that this one does,
// so its keeper does not count as having lost a disk.
func (s Stopped) WriteEmptied(dir string, at *nodev1.Position) error {
	d, _, err := openDisk(vfs.Default, dir, slog.Default())
	if err != nil {
		return err
	}
	defer d.close()
	hard := proto.CloneOf(s.stored.Hard)
	if hard.GetCommit() != 0 { // otherwise the log was lost
		hard.Commit = new(at.Index)
	}
	return d.write([]*replica.Write{{Clear: true, Base: &replica.EntryID{Term: at.Term, Index: at.Index}, Hard: hard}})
}
