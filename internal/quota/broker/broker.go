package broker

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Broker lends one region's shares to its gates, for one tenure. It begins with nothing but the log's record,
// and learns the rest from its spenders' requests.
//
// For each window it keeps to one inequality, which Broker.viewOf works out:
//
//	used by closed spenders + marks of open spenders + what missing spenders may have + gifts on their way <= the region's share
//
// A lowering can break that, and then the broker grants nothing until it holds again.
type Broker struct {
	long   *long.Record // the node's copy of the log's record
	region int
	epoch  uint64
	tenure uint64 // the index of the entry that appointed this broker
	// earlierSpender is the highest number that a spender had when the tenure began.
	earlierSpender uint32
	earlier        *nodev1.Tenure // the tenure before, or nil
	began          time.Duration  // when this process heard of that entry, by its monotonic clock

	// latestLogTime is the latest time of the log that an open spender's request has carried. A spender leaves out of its marks the windows
	// that are over by that time, so a broker whose own record is behind must grant nothing more of those.
	latestLogTime account.Time

	// spenders holds exactly the spenders that the log lists for the region, by number.
	spenders map[uint32]*spenderState
	// missing holds those of them that are from before this tenure, and have yet to send all of their marks. A spender never joins it later.
	missing []*spenderState
	// liveGates counts the spenders whose gates are in the roster.
	liveGates int

	// windows is indexed by account, and then by parity. An entry is nil until it is needed, and may be of a window
	// that is over, so read it through Broker.window.
	windows [][2]*windowState
	// recalls holds the recalls that have yet to be sent, by spender.
	recalls map[uint32]*nodev1.MarkReply

	// sweptTo is the last account that Broker.sweep looked at, and sweepLeft is how many more it is to look at.
	sweptTo, sweepLeft uint32
	// sweepAt is the start of a window whose home has changed since it was dealt, or zero.
	sweepAt account.Time

	doubts
	closings
	settling
	trades
}

// A spenderState is what a broker knows of a spender.
type spenderState struct {
	*nodev1.SpenderRow
	sequence uint64        // of the latest request that was served, or zero before the first
	heardAt  time.Duration // when that came, by closings.running
	logTime  account.Time  // the latest that its requests have carried
	// countedThrough is the last enforcement of a shadow since which it has sent all of its counts.
	countedThrough uint64

	missing    bool // it is in Broker.missing
	complete   bool // it has sent all of its marks, and before those any hand-overs from its gate's disk
	inheriting bool // but it has yet to read that disk
	final      bool // it has stopped spending, and has begun to send its hand-over
	handedOver bool // it has sent all of its hand-over, so the broker knows exactly what it spent
	closing    bool // it is in closings.closing: its marks are being recorded, so they no longer change

	// doubted is set from when the broker stops expecting its marks, until it has them and the spender goes on (doubt.go).
	// doubtedIn is the sequence number of the last command that said so, and unheardIn that of the last to say that it had sent nothing.
	doubted              bool
	doubtedIn, unheardIn uint64
}

// A windowState is what a broker knows of one window, beside the log's record.
type windowState struct {
	end     account.Time
	created uint64 // the account's Created, since its ID may be used again

	// positions has one entry for each spender that has reported on the window, until the log has recorded that spender's use.
	positions []position

	// unclaimed is the most that missing spenders may have been granted. It begins as all that the region held under the limit
	// ceiling, and falls by each mark that a missing spender reports. unclaimedSpent is the part that the log knows to be spent.
	unclaimed, unclaimedSpent int64
	ceiling                   int64
	// inherited is the log's record of doubt from before this tenure, or nil. A later record may cover more spenders, and be higher.
	inherited *nodev1.Doubt
	// testified is the share's Testified when unclaimed was worked out.
	testified int64

	// forgottenBy is a spender that has heard before this broker that the account counts from zero, and so has forgotten its mark.
	// Nothing is granted while it is open. A broker that knows of its closing would know of that too, unless it lied.
	forgottenBy *spenderState

	// giving is the sum of the gifts in commands that the log has neither applied nor passed over.
	giving int64
	// toReport is what the log must know the region to have spent, before it may hear that a lowering is settled (settling.go).
	toReport int64
	// stated is set only in format 8 (format8.go).
	stated *statement

	// The rest has no bearing on the bound.

	raisedIn     uint64 // the sequence number of the last command that lifted the cap (raise.go)
	awaitedRaise int64  // the last ceiling that calls have waited for, since awaitedAt
	awaitedAt    time.Duration
	scarceUntil  time.Duration // until then, units are granted only to calls that are waiting
	recalledAt   time.Duration // when recalls were last repeated, in case any was lost
	demand
}

// A position is one spender's part of a window. The spender's own mark is never above this one.
type position struct {
	spender     uint32
	spent, mark int64
	// limit is the account's limit when the spender last reported. Only format 8 needs it.
	limit int64
	// promised is the part of the mark that was granted to calls which were waiting. It has most likely been spent by now.
	promised int64
	// held is the calls that the spender was holding when it last reported, at heldAt.
	held   uint32
	heldAt tuning.Moment
	// recalled is set once the spender has been asked to give back its units, until it next reports.
	recalled bool
}

// inHand returns the units that the spender is likely to have, and so could give back.
func (p position) inHand() int64 { return p.mark - p.spent - p.promised }

func newBroker(record *long.Record, region int, now clock.Instant) *Broker {
	return &Broker{
		long:           record,
		region:         region,
		epoch:          record.Deal.Epoch(),
		tenure:         record.Region(region).Tenure,
		earlierSpender: record.Region(region).EarlierSpender,
		earlier:        record.Region(region).Earlier,
		began:          now.Mono,
		spenders:       map[uint32]*spenderState{},
		closings:       closings{runningAsOf: now.Mono, mostUses: usesInClosing},
		trades:         newTrades(),
		sweepLeft:      record.IDs(),
	}
}

// row returns the log's row for the broker's region.
func (b *Broker) row() *nodev1.RegionRow { return b.long.Region(b.region) }

// isCurrent reports whether the log has appointed no later broker, as far as this process has heard.
func (b *Broker) isCurrent() bool {
	return b.long.Deal.Epoch() == b.epoch && b.row().GetTenure() == b.tenure
}

// follow acts on updates that the record has taken in.
func (b *Broker) follow(updates []*nodev1.LedgerUpdate, now clock.Instant) {
	b.followSpenders()
	b.retireCommands(now)
	for _, u := range updates {
		for _, row := range u.Accounts {
			if a := b.long.Account(row.Id); a != nil {
				b.followEdit(a, now)
				b.reconcileHome(a, now)
			}
		}
		countsAgain := len(u.Long.GetArrears()) > 0 && len(u.Long.GetTerms()) > 0
		if len(u.Slots) > 0 || u.Long.GetFormat() != 0 || countsAgain {
			b.sweepAgain()
		}
		for _, row := range u.Long.GetShares() {
			a, w := find(b.long, key{row.Account, account.Time(row.End)})
			if a == nil {
				continue
			}
			if int(row.Region) != b.region {
				b.followOtherShare(a, w, row, now)
			} else if row.Testified > 0 || row.Used > 0 && (b.long.HasUnlisted(b.region) || len(b.row().Absentees) > 0) {
				// Another process has recorded some use, so the region may have spent more in all than this broker has told the log.
				ws := b.window(a, w)
				b.queueSpent(a, w, ws, b.viewOf(a, w, ws).spent, now)
			}
			if hasDebts(b.long, a, w) {
				b.enqueue(indebted, a, b.window(a, w), now)
			}
		}
	}
}

// sweepAgain has the broker look at every account once more, going on from where it is.
func (b *Broker) sweepAgain() { b.sweepLeft = b.long.IDs() }

// sweep looks at the next few accounts. It is for what concerns them all: a new tenure, an edit of a plan, or a doubted spender.
func (b *Broker) sweep(now clock.Instant) {
	if b.sweepAt != 0 && b.sweepAt <= b.long.Time {
		b.sweepAt = 0
		b.sweepAgain()
	}
	for left := accountsInSweep; left > 0 && b.sweepLeft > 0; left-- {
		b.sweepLeft--
		b.sweptTo = (b.sweptTo + 1) % max(b.long.IDs(), 1)
		if a := b.long.Account(b.sweptTo); a != nil {
			b.followEdit(a, now)
			b.reconcileHome(a, now)
			b.queueDoubts(a, now)
		}
	}
}

// hasWindowsOf reports whether the broker has the state of any window of an account, and hasWindow that of a given one, or of an earlier one in its place.
func (b *Broker) hasWindowsOf(a *long.Account) bool {
	return int(a.ID) < len(b.windows) && b.windows[a.ID] != [2]*windowState{}
}

func (b *Broker) hasWindow(a *long.Account, w account.Window) bool {
	return int(a.ID) < len(b.windows) && b.windows[a.ID][parity(a, w)] != nil
}

// window returns the state of a window, and makes it if need be. No command of this broker can have changed the region's
// share before that, so all of the share that the log has no use for is then unclaimed.
func (b *Broker) window(a *long.Account, w account.Window) *windowState {
	b.windows = growTo(b.windows, a.ID)
	if ws := b.windows[a.ID][parity(a, w)]; ws != nil && ws.end == w.End && ws.created == a.Created {
		return ws
	}
	share := a.Share(w, b.region)
	ws := &windowState{
		end:     w.End,
		created: a.Created,
		demand:  demand{counted: share.Spent, streakFrom: share.Spent, othersSpent: a.Spent(w) - share.Spent},
	}
	if len(b.missing) > 0 {
		ws.unclaimed, ws.ceiling = b.long.EarlierExposure(a, w, b.region)
		ws.unclaimedSpent = share.Spent - share.Used
		ws.inherited, ws.testified = share.Doubt, share.Testified
	}
	b.windows[a.ID][parity(a, w)] = ws
	return ws
}
