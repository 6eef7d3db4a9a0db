package bank

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// The bank sends its backups numbered flushes, each with the rows that have changed. It has one gate and one keeper as backups if it can:
// a gate takes over sooner, and a keeper does not die of the same bug or the same deploy.

type replication struct {
	backups  []*backup
	dirty    []uint32
	reseated bool // the seatings have changed since the last flush
	// A flush wakes both backups and then the bank, so it waits for the next tick unless a call is waiting for it.
	wantsFlush, isHurried bool
	// flushed is the number of the last flush, and every backup that is waited for has those up to backed.
	flushed, backed uint64
	flushedAt       time.Duration
	backedByGates   uint64 // likewise, but for keepers (keepers.go)
	toAll, toGates  promises
	flushing        draft

	retires     bool // its node is stopping, and has given back its purse
	stepsDown   bool // for a steadier gate (stalls.go)
	closing     closing
	nextToClose uint32
	closedBy    uint64 // the flush that says so

	proposedAt, askedHeirAt time.Duration
}

type backup struct {
	book.Node
	state   backupState
	acked   uint64
	heardAt time.Duration
	next    cursor // while copying: the first that it lacks
	flush   uint64 // the one that takes it to its next state
	post    uint32 // the number of the post under which its listing has been asked for
	isKept  bool   // from the last tenure, so it may have no session yet (resume.go)
	isLost  bool   // it has missed a flush
}

// A backupState says how far a backup is from being listed. The bank waits for it in every state but the first.
type backupState uint8

const (
	copying    backupState = iota
	catchingUp             // it has every row, and may lack the latest flushes
	proposed               // the log may list it at any time, until the post changes
	listed
)

// closing says how far a bank has come in handing over.
type closing uint8

const (
	open     closing = iota
	emptying         // every sale waits for the backups, and the fleeting rows are being sent
	closed           // they have been, so an heir loses nothing
)

const (
	// sellsAhead outlasts the dropping of a backup that has stalled. For so long after a flush, subjects may use their slack.
	sellsAhead book.Time = 800
	// Pools sell for poolsStop less, which still outlasts the dropping of one that has died. After a crash an heir's pools are empty for as long.
	poolsStop book.Time = 500
	// dropAfter is how long a backup may keep the bank waiting.
	dropAfter = 300 * time.Millisecond
	// proposeEvery is how often a proposal about the post is repeated.
	proposeEvery = 250 * time.Millisecond
	// manyDirty rows are flushed though nothing waits for them.
	manyDirty = 512
	// But not while so many flushes are on their way. Every sale waits for a backup that is far behind, and its row would be sent each time.
	mostUnbacked = 8
)

// flush sends the backups what has changed. While one flush is on its way, the next gathers. But flushes are also the backups'
// only sign of life, so one that has died must not stop them: the other would take over.
func (b *bank) flush() {
	if b.closing == closed && len(b.dirty) > 0 { // the heir may take over at any moment, and units that came in since would be lost
		b.wantsFlush, b.isHurried = true, true
	}
	mayGo := b.flushed == b.backed || b.awake-b.flushedAt >= heartbeat
	isLarge := len(b.dirty)+(len(b.changes)+len(b.stakes.dirty))/4 >= manyDirty && b.flushed-b.backed < mostUnbacked
	if b.isHurried = b.isHurried && b.wantsFlush; b.isHurried && mayGo || isLarge {
		b.flushNow()
	}
}

func (b *bank) flushNow() {
	b.flushed, b.flushedAt = b.flushed+1, b.awake
	b.wantsFlush, b.isHurried, b.sellsUntil = false, false, max(b.sellsUntil, b.reach()+sellsAhead)
	b.toAll.push(promise{b.flushed, b.sellsUntil})
	b.toGates.push(promise{b.flushed, b.sellsUntil})
	m := &b.flushing
	b.flushTickets(m)
	for ids := range slices.Chunk(b.dirty, mostNamed) {
		b.codeNames(m.add(namesKind), ids)
		for _, id := range ids {
			b.rows.at(id).isDirty = false
			b.codeRow(m.add(rowKind), id)
		}
	}
	if b.dirty = b.dirty[:0]; b.reseated {
		b.reseated = false
		b.codeSeatings(m.add(seatingsKind))
	}
	b.flushSubjects(m)
	b.flushStakes(m)
	b.flushSales(m)
	b.sealGifts(m)
	b.version = version{b.tenure, b.flushed}
	b.codeHead(m.add(flushKind))
	msg := m.take(b.head(forBackup))
	for _, to := range b.backups {
		if to.acked == b.flushed-1 {
			to.heardAt = b.awake // its time to answer begins now
		}
		if !to.isLost {
			b.host.Send(to.ID, msg)
		}
	}
	b.countBacked()
}

func (b *bank) countBacked() {
	backed, byGates := b.flushed, b.flushed
	for _, to := range b.backups {
		if to.state != copying {
			if backed = min(backed, to.acked); !to.Keeper {
				byGates = min(byGates, to.acked)
			}
		}
	}
	b.backed, b.backedByGates = max(b.backed, backed), max(b.backedByGates, byGates)
	b.toAll.keep(b.backed)
	b.toGates.keep(b.backedByGates)
}

func (b *bank) backup(id book.NodeID) *backup {
	if i := slices.IndexFunc(b.backups, func(to *backup) bool { return to.ID == id }); i >= 0 {
		return b.backups[i]
	}
	return nil
}

func (b *bank) takeBacked(from book.NodeID, flush uint64) {
	to := b.backup(from)
	if to == nil || to.isLost || flush > b.flushed || flush <= to.acked {
		return
	}
	to.acked, to.heardAt = flush, b.awake
	b.countBacked()
}

func (b *bank) loseBackup(id book.NodeID) {
	if to := b.backup(id); to != nil {
		to.isLost, b.proposedAt = true, 0
		b.tendListings()
	}
}

// followListings makes the bank's backups agree with the log's.
func (b *bank) followListings() {
	post := b.book.Post(b.region)
	b.backups = slices.DeleteFunc(b.backups, func(to *backup) bool {
		switch {
		case post.Lists(to.ID):
			to.state = listed
		case to.state == proposed && to.post != post.Number:
			to.state = catchingUp
		case to.state == listed:
			return true
		}
		return false
	})
	b.proposedAt = 0
	b.countBacked()
	b.tendListings()
}

// tendBackups reports whether there is more to do at once.
func (b *bank) tendBackups() (more bool) {
	b.enlist(true)
	b.enlist(false)
	for _, to := range b.backups {
		g := b.guest(to.ID)
		to.isLost = to.isLost || g == nil && !to.isKept || to.acked < b.flushed && b.awake-to.heardAt > dropAfter
		if to.state == copying && !to.isLost {
			b.copyTo(to)
			more = true
		}
	}
	b.tendListings()
	return b.handOver() || more
}

// enlist begins a copy for a keeper, or for a gate, if the bank has no such backup.
func (b *bank) enlist(keeper bool) {
	if slices.ContainsFunc(b.backups, func(to *backup) bool { return to.Keeper == keeper }) {
		return
	}
	for _, g := range b.guests {
		if g.Keeper != keeper || !b.mayBackUp(g) || b.isOutdone(g) {
			continue
		}
		b.flushNow() // so that the copy begins with whole batches
		b.backups = append(b.backups, &backup{Node: g.Node, acked: b.flushed, heardAt: b.awake})
		m := &b.flushing
		m.add(beginKind)
		b.writeBeginning(m)
		b.host.Send(g.ID, m.take(b.head(forBackup)))
		return
	}
}

// copyTo sends a new backup its next rows, once it has taken the last. Flushes bring it those that change.
func (b *bank) copyTo(to *backup) {
	if to.acked < to.flush {
		return
	}
	if b.isCopied(&to.next) && to.flush != 0 {
		to.state, to.flush, b.wantsFlush = catchingUp, b.flushed+1, true
		return
	}
	m := &b.flushing
	first := to.next.account
	b.writeNext(m, &to.next, 8*fullMessage)
	b.touchCopied(first, to.next.account)
	if !m.empty() {
		b.host.Send(to.ID, m.take(b.head(forBackup)))
	}
	b.flushNow()
	to.flush = b.flushed
}

// tendListings asks the log to drop a backup that is lost or leaving, or else to list one that is ready.
func (b *bank) tendListings() {
	b.backups = slices.DeleteFunc(b.backups, func(to *backup) bool { return to.isLost && to.state < proposed })
	if b.countBacked(); b.proposedAt != 0 && b.awake-b.proposedAt < proposeEvery {
		return
	}
	post := b.book.Post(b.region)
	i := slices.IndexFunc(b.backups, func(to *backup) bool {
		g := b.guest(to.ID)
		return to.state >= proposed && (to.isLost || g == nil && !to.isKept || g != nil && g.leaving)
	})
	drop := i >= 0
	if !drop {
		i = slices.IndexFunc(b.backups, func(to *backup) bool { return to.state == proposed || to.state == catchingUp && to.acked >= to.flush })
	}
	if i < 0 {
		return
	}
	if to := b.backups[i]; !drop {
		to.state, to.post = proposed, post.Number
	}
	b.proposedAt = max(b.awake, 1)
	b.propose(&nodev1.BankCommand{Listing: &nodev1.Listing{Post: post.Number, Backup: b.backups[i].Proto(), Drop: drop}})
}

// heir returns the backup to hand over to, or nil. A gate is preferred.
func (b *bank) heir() (heir *backup) {
	for _, to := range b.backups {
		if g := b.guest(to.ID); to.state == listed && !to.isLost && g != nil && !g.leaving && (heir == nil || heir.Keeper) {
			heir = to
		}
	}
	return heir
}

// handOver takes a step towards being replaced, if the bank's node is stopping, is slow or is a keeper. The bank serves until it is.
func (b *bank) handOver() (more bool) {
	heir := b.heir()
	isDue := heir != nil && (b.retires || (b.self.Keeper || b.stepsDown) && !heir.Keeper)
	if !b.setQuiet(isDue) || !isDue || b.hasPermits {
		return false
	}
	if b.closing == closed {
		if b.backed >= b.closedBy && b.awake-b.askedHeirAt >= heartbeat {
			b.askedHeirAt = b.awake
			b.flushing.add(takeOverKind)
			b.host.Send(heir.ID, b.flushing.take(b.head(forBackup)))
		}
		return false
	}
	b.closing = emptying
	for end := min(b.nextToClose+4*sweepStep, b.rows.size()); b.flushed <= b.backed+1 && b.nextToClose < end; b.nextToClose++ {
		if r := b.rows.find(b.nextToClose); r != nil && r.created != 0 {
			r.earlier.till, r.latest.till = 0, 0
			b.touchRow(b.nextToClose, r)
		}
	}
	if b.wantsFlush = true; b.nextToClose >= b.rows.size() {
		b.closing, b.exact, b.closedBy = closed, true, b.flushed+1
	}
	return true
}
