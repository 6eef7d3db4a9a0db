package main

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A log stands for the keepers' replicated log, around the real ledger. It takes consensus as correct, and keeps what
// banks can see of it: entries take time to commit, feeds lag, horizons run ahead with or without a leader, and a seal
// comes after every horizon that lacks its entry. Its leader is in region 0, and is never cut off.
type log struct {
	*world
	ledger  *book.Ledger
	rows    map[string]*nodev1.BookUpdate // as saved
	epoch   uint64
	closed  []int64
	began   book.Time // the epoch
	time    book.Time
	entries []entry // by index; an epoch's first follows its backup's last
	first   int     // the epoch's first entry

	horizon         book.Time // the highest given
	leaderlessUntil time.Duration
	lastCommit      time.Duration
	sealing         bool
	served          [regions]time.Duration // when a keeper last heard that the region's bank serves
	telling         bool                   // a presence is on its way

	onCommand func(*nodev1.BankCommand) // of a node
	onSeal    func(through uint64, horizon book.Time)
}

type entry struct {
	update        *nodev1.BookUpdate
	horizonBefore book.Time // the highest that was given without it
}

const (
	beatEvery  = 100 * time.Millisecond
	commitTime = 80 * time.Millisecond // from the leader to its second nearest voter, and back
	undealIn   = 2 * time.Second
)

func newLog(w *world) *log {
	l := &log{world: w, ledger: book.NewLedger(), rows: map[string]*nodev1.BookUpdate{}, epoch: 1, began: w.wall(), entries: make([]entry, 1), first: 1}
	l.commit(w.wall(), func() {})
	w.every(beatEvery, l.beat)
	return l
}

func (l *log) index() uint64 { return uint64(len(l.entries) - 1) }

// submit puts an entry in the log, once that has a leader.
func (l *log) submit(apply func()) {
	stamped := max(l.now, l.leaderlessUntil)
	l.lastCommit = max(l.lastCommit, stamped+commitTime+l.upTo(l.weather.logDelay))
	epoch := l.epoch
	l.at(l.lastCommit, func() {
		if epoch == l.epoch {
			l.commit(l.wallAt(stamped), apply)
		}
	})
}

func (l *log) commit(stamp book.Time, apply func()) {
	l.time = max(l.time, stamp)
	l.entries = append(l.entries, entry{horizonBefore: l.horizon})
	l.ledger.Begin(book.Entry{Index: l.index(), Time: l.time, Epoch: l.epoch, Closed: l.closed})
	apply()
	update := l.ledger.End()
	l.entries[l.index()].update = update
	l.ledger.Save(func(key []byte, row *nodev1.BookUpdate) {
		if l.rows[string(key)] = row; row == nil {
			delete(l.rows, string(key))
		}
	})
	l.count.entries++
	if update != nil {
		l.count.rows += len(update.Accounts)
		l.tracef("entry %d: %v", l.index(), update)
		l.feed(0)
	}
	l.seal()
}

func (l *log) seal() {
	_, last := l.ledger.Unsealed()
	if last == 0 || l.sealing {
		return
	}
	l.sealing = true
	seal := &nodev1.BookSeal{Through: last, Horizon: int64(l.entries[last].horizonBefore)}
	l.submit(func() {
		l.sealing = false
		l.ledger.Apply(&nodev1.BankCommand{Epoch: l.epoch, Seal: seal})
		if l.onSeal != nil {
			l.onSeal(seal.Through, book.Time(seal.Horizon))
		}
	})
}

// propose carries a node's command to the leader.
func (l *log) propose(p *process, c *nodev1.BankCommand) {
	c = proto.CloneOf(c)
	c.Region, c.Sender = p.regionName(), uint64(p.self.ID)
	l.count.proposals++
	l.count.moves += len(c.Moves)
	l.tracef("%v proposes %v", p, c)
	l.cross(p.region, 0, l.inTouch(p), func() {
		if l.now >= l.leaderlessUntil {
			l.submit(func() {
				if l.ledger.Apply(c); l.onCommand != nil {
					l.onCommand(c)
				}
			})
		}
	})
}

func (l *log) inTouch(p *process) bool {
	return l.now >= l.cutUntil[p.region] && l.now >= p.unfedUntil
}

func (l *log) beat() {
	l.horizon = max(l.horizon, l.wall().Add(book.Lead))
	l.feed(l.horizon)
	var present []uint32
	b, differs := l.ledger.Book(), false
	for _, p := range l.processes {
		if l.inTouch(p) && !p.paused && p.node.Serves() {
			l.served[p.region] = l.now
		}
	}
	for index, name := range b.Regions() {
		served := l.served[regionNamed(name)]
		serves := served > 0 && l.now-served < undealIn && b.Post(index).Line != 0
		if serves {
			present = append(present, uint32(index))
		}
		differs = differs || serves != (b.DealAt(book.Never).Lines[index] != 0)
	}
	// The first lines of an epoch come close together, and share a deal.
	if founding := l.wall() < l.began.Add(3*time.Second) && len(present) < len(l.gates); differs && !founding && !l.telling {
		l.telling = true
		l.submit(func() {
			l.telling = false
			l.tracef("regions %v are present", present)
			l.ledger.Apply(&nodev1.BankCommand{Epoch: l.epoch, Presence: &nodev1.BankPresence{Regions: present}})
		})
	}
}

// feed sends every node that is in touch the entries that it lacks, or a snapshot, and then a horizon unless that is zero.
func (l *log) feed(horizon book.Time) {
	for _, p := range l.processes {
		if !l.inTouch(p) {
			continue
		}
		var snapshot *book.Book
		var entries []entry
		if index := int(l.index()); p.fedEpoch != l.epoch || index-p.fed > 1 && l.chance(l.weather.snapshots) {
			snapshot = book.New()
			for _, row := range inOrder(l.rows) {
				snapshot.Apply(row)
			}
		} else {
			entries = l.entries[p.fed+1:]
		}
		p.fed, p.fedEpoch = int(l.index()), l.epoch
		p.fedAt = max(p.fedAt, l.now+l.crossing(0, p.region)+p.lag)
		index, epoch := l.index(), l.epoch
		p.at(p.fedAt, func() {
			if snapshot != nil {
				p.node.Install(snapshot, p.instant())
			}
			for _, e := range entries {
				if e.update != nil {
					p.node.Apply(e.update, p.instant())
				}
			}
			if p.applied, p.epoch = index, epoch; horizon != 0 {
				p.node.SetHorizon(epoch, horizon)
			}
		})
	}
}

func inOrder(rows map[string]*nodev1.BookUpdate) (all []*nodev1.BookUpdate) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		all = append(all, rows[key])
	}
	return all
}

// restore begins an epoch from saved rows.
func (l *log) restore(rows map[string]*nodev1.BookUpdate) {
	l.ledger, l.rows = book.NewLedger(), maps.Clone(rows)
	for _, row := range inOrder(rows) {
		l.ledger.Load(row)
	}
	l.closed = []int64{int64(l.origin), int64(l.wall())}
	l.epoch, l.began, l.first = l.epoch+1, l.wall(), len(l.entries)
	l.sealing, l.telling, l.served = false, false, [regions]time.Duration{}
	l.commit(l.wall(), func() {})
}

// post returns a region's, as the log has it.
func (l *log) post(region int) *book.Post {
	index, _ := l.ledger.Book().Region(regionName(region))
	return l.ledger.Book().Post(index)
}
