package gate

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A copy from disk is treated as a snapshot that lacks only its end. The gate names the copy's last entry to
// a keeper, which either sends that end, or a snapshot of its own. Until then the copy is not in the mirror.
// So no proof can apply to a copy of another history, and such a copy's version binds nobody.

// keepCopy reads the copy, lets the feed begin, and then keeps the copy current until ctx ends.
func (g *Gate) keepCopy(ctx context.Context) {
	began := time.Now()
	g.stored = g.copy.Load(ctx)
	if g.stored != nil {
		g.storedHistory.Store(g.stored.Start.History)
		g.log.Info("read the copy of the policy", "version", g.stored.Start.Version, "took", time.Since(began).Round(time.Millisecond))
	}
	<-g.feeding
	g.copy.Run(ctx)
}

func (f *follower) useStored() {
	c := f.stored
	f.stored = nil
	f.use(c)
	f.tallies.copyUsed.Store(true)
}

// rejectStored throws the copy away, if there is one, since a keeper has begun a snapshot in its place.
func (f *follower) rejectStored(s *nodev1.SnapshotStart) {
	if f.stored == nil {
		return
	}
	reason := "the keeper no longer has the updates that follow it"
	if s.History != f.stored.Start.History {
		reason = "it is from before a restore"
	}
	f.log.Info("throwing away the copy of the policy", "reason", reason)
	f.stored.Policy.Close()
	f.stored = nil
}

// fetchOutline asks the chosen keeper for a snapshot without keys and sessions, on a lane of its own.
func (g *Gate) fetchOutline(ctx context.Context, history, after uint64) (outline [][]byte, err error) {
	k, _ := g.keepers.choice()
	if k == nil {
		return nil, errors.New("the gate follows no keeper")
	}
	conn, err := link.Dial(ctx, g.creds, k.Name, k.Address, link.Feed)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	err = conn.Send(&nodev1.Follow{History: history, After: after, Outline: true})
	for ended := false; err == nil && !ended; {
		err = conn.RecvBytes(func(message []byte) error {
			outline, ended = append(outline, slices.Clone(message)), isSnapshotEnd(message)
			return nil
		})
	}
	return outline, err
}

// isSnapshotEnd decodes only a message that is small enough to be one.
func isSnapshotEnd(message []byte) bool {
	const largest = 1 << 10
	m := new(nodev1.Feed)
	return len(message) < largest && proto.Unmarshal(message, m) == nil && m.GetSnapshotEnd() != nil
}
