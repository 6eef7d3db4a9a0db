package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
)

const (
	draftLane link.Lane = "drafts"

	// draftLife is how long the command that names a draft has to take effect. It outlasts offerTime and proposeTime.
	draftLife, offerTime = time.Minute, 20 * time.Second
	// handOverTime is enough for the most last uses that may be waiting.
	handOverTime = 10 * time.Second
	resolveEvery = 250 * time.Millisecond
)

// A draft is a version of a sheet that counts only if the store comes to name it. No list has it, and no bill reads it.
type draft struct {
	file
	epoch    uint64
	deadline clock.UnixMillis // in the log's time
}

func (d draft) String() string { return fmt.Sprintf("draft.%x-%d.%s", d.epoch, d.deadline, d.file) }

func parseDraft(name string) (d draft, ok bool) {
	parts := strings.SplitN(name, ".", 3)
	if len(parts) < 3 || parts[0] != "draft" {
		return d, false
	}
	_, err := fmt.Sscanf(parts[1], "%x-%d", &d.epoch, &d.deadline)
	d.file, ok = parseFile(parts[2])
	return d, ok && err == nil && d.kind != keyBucket && d.String() == name
}

func (f file) name() *nodev1.SheetName {
	return &nodev1.SheetName{Hourly: f.kind == hourSheet, Number: f.number, Id: f.id, Version: f.version, Sum: f.sum}
}

func fileOf(name *nodev1.SheetName) file {
	f := file{key{daySheet, name.Number, name.Id}, name.Version, name.Sum}
	if name.Hourly {
		f.kind = hourSheet
	}
	return f
}

func (d *folder) draftPath(dr draft) string { return filepath.Join(d.dir, dr.String()) }

func (d *folder) putDraft(dr draft, data []byte) error {
	if err := atomicfile.WriteSynced(d.draftPath(dr), data); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.drafts[dr] = time.Now()
	return nil
}

func (d *folder) listDrafts() map[draft]time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.drafts)
}

// promote gives their plain names to the drafts that count. The renaming is not synced, since a start would only do it again.
func (d *folder) promote(counts func(file) bool) {
	for dr := range d.listDrafts() {
		if !counts(dr.file) {
			continue
		}
		d.writing.Lock()
		if !d.lacks(dr.file) {
			d.dropDraft(dr)
		} else if err := os.Rename(d.draftPath(dr), d.path(dr.file)); err == nil {
			d.install(dr.file, nil)
			d.dropDraft(dr)
		} else if os.IsNotExist(err) {
			d.dropDraft(dr)
		}
		d.writing.Unlock()
	}
}

func (d *folder) dropDraft(dr draft) {
	_ = os.Remove(d.draftPath(dr)) // the next start finds one that stays
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.drafts, dr)
}

func isNamed(v *store.View, f file) bool {
	name := v.UsageSheet(f.name())
	return name != nil && fileOf(name) == f
}

func (a *Archive) promoteNamed(v *store.View) {
	a.folder.promote(func(f file) bool { return isNamed(v, f) })
}

// resolveDrafts promotes each draft that the store names, and deletes those that it never will.
func (a *Archive) resolveDrafts(ctx context.Context) {
	for clock.AwaitBeat(ctx, resolveEvery) {
		drafts := a.folder.listDrafts()
		if len(drafts) == 0 {
			continue
		}
		provenAgo := a.Clock.Now().Mono - a.Proven() // before the view, which so has all that was proven
		var dead []draft
		read := a.view(func(v *store.View) {
			a.promoteNamed(v)
			for dr, seen := range drafts {
				// Epochs have no order. Another than the store's is past only if the store is known to be well ahead of the draft.
				past := dr.epoch == v.Epoch() && v.Head.Position.Time > dr.deadline || dr.epoch != v.Epoch() && time.Since(seen)-provenAgo > draftLife
				if past && !isNamed(v, dr.file) {
					dead = append(dead, dr)
				}
			}
		})
		for _, dr := range dead {
			if read {
				a.folder.dropDraft(dr)
			}
		}
	}
}

// An offering is a file on its way to another keeper.
type offering struct {
	name string
	data []byte
}

// offer returns once a keeper has taken all the files.
func (a *Archive) offer(ctx context.Context, to *nodev1.Member, files []offering) error {
	conn, err := link.Dial(ctx, a.Credentials, to.Name, to.Address, draftLane)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		for _, f := range files {
			_ = sendChunks(conn, f.name, f.data) // a failure closes conn
		}
	})
	for range files {
		if err := conn.Recv(new(nodev1.DraftReceipt)); err != nil {
			return err
		}
	}
	return nil
}

var errFewCopies = errors.New("the voters of a majority of regions have not taken the drafts")

// spread returns once the voters of a majority of regions have synced some drafts, which this keeper has.
// The offers to the rest go on in running. Standbys copy the files once they count.
func (a *Archive) spread(ctx context.Context, files []offering, running *sync.WaitGroup) error {
	members := slices.DeleteFunc(a.Members(), func(m *nodev1.Member) bool { return !m.Voter })
	answers := make(chan *nodev1.Member, len(members)) // nil for a failure
	for _, m := range members {
		running.Go(func() {
			ctx, cancel := clock.WithTimeoutAwake(ctx, offerTime)
			defer cancel()
			if !a.isSelf(m) && a.offer(ctx, m, files) != nil {
				m = nil
			}
			answers <- m
		})
	}
	have := map[*nodev1.Member]bool{}
	for range members {
		if have[<-answers] = true; isMajority(members, func(m *nodev1.Member) bool { return have[m] }) {
			return nil
		}
	}
	return errFewCopies
}

// handOverUses gives the other keepers the last uses that only this one may have, since it may never start again.
func (a *Archive) handOverUses(ctx context.Context, uses []byte) {
	ctx, cancel := clock.WithTimeoutAwake(context.WithoutCancel(ctx), handOverTime) // a keeper that has been removed does this too
	var offers sync.WaitGroup
	defer offers.Wait()
	defer cancel()
	members := slices.DeleteFunc(a.Members(), a.isSelf)
	taken := make(chan bool, len(members))
	for _, m := range members {
		offers.Go(func() { taken <- a.offerUses(ctx, m, uses) })
	}
	for range members {
		if <-taken {
			return
		}
	}
}

// serveDrafts takes what another keeper offers.
func (a *Archive) serveDrafts(_ context.Context, conn *link.Conn) {
	for {
		name, data, err := receiveChunks(conn, func(int) error { return nil })
		switch dr, ok := parseDraft(name); {
		case err != nil:
			return
		case name == pendingFile && !a.intake.isClosed() && a.keys.add(data):
		case !ok || dr.file != newFile(dr.key, dr.version, data):
			return
		default:
			err = a.folder.putDraft(dr, data)
			a.warn(err)
		}
		if err != nil || conn.Send(new(nodev1.DraftReceipt)) != nil {
			return
		}
	}
}
