package replica

import (
	"cmp"
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// Entry is a proposal that took effect. Every keeper sees the same entries, and only Mine differs.
type Entry struct {
	Index       uint64
	Member      string // who proposed it
	Incarnation uint64 // the index of the entry that began the proposer's incarnation
	Seq         uint64 // its place in that incarnation
	Payload     []byte // empty if it only marks the time, begins an incarnation or changes the members
	Begin       bool   // it begins an incarnation, and so ends the member's last
	Mine        bool   // it is of this process's incarnation
	Refused     error  // why a change of members, or of the time, did nothing

	Term uint64 // of the leader that appended it
	Salt uint64 // differs between logs that have gone separate ways: it is made of a new incarnation's nonce and the leader's clock

	// Its version is Index and Skipped. Resumed is the version from which the log went on after its last recovery, or zero.
	Skipped, Resumed uint64

	// Package logtime explains these.
	Time    clock.UnixMillis // the log's time, which never falls within an era
	Settled clock.UnixMillis // the time by which to delete things
	Steady  clock.UnixMillis // which goes on while clocks that have stepped back keep Time still
	IsSure  bool             // most clocks bear Time out
	Era     uint32           // rises when the time is put back, and after a restore
	Used    logtime.Spans    // the times in which earlier eras may have spent quota

	Witnessed bool // the era began on a witness's word (witness.go)
}

// Batch takes the state to a position, by entries or by installing the staged snapshot.
type Batch struct {
	Entries  []Entry
	Install  bool
	Position *nodev1.Position
	// GivesUp, unless zero, is the last proposal of an incarnation that has ended. Callers who still await those must be told that their fate is unknown.
	GivesUp uint64

	to   place         // Position, with its configuration decoded
	then []*pb.Message // for Raft, once the batch is applied

	skips []skip // that its entries make
}

// UpgradeAdvice is what to tell the operator of a keeper that has met something from a newer release.
const UpgradeAdvice = "a newer release wrote it, so upgrade this keeper; its disk is intact"

// decide works out which committed entries take effect, applies them to the log's own position, and passes them on.
func (r *Replica) decide(m *pb.Message) {
	if r.outdated {
		return
	}
	at := place{proto.CloneOf(r.decided.Position), r.decided.conf}
	b := &Batch{Position: at.Position, then: m.Responses}
	for _, e := range m.Entries {
		at.Index, at.Term = e.GetIndex(), e.GetTerm()
		r.addToSegment(e)
		cc := new(pb.ConfChangeV2)
		if e.GetType() == pb.EntryConfChangeV2 && proto.Unmarshal(e.Data, cc) == nil {
			at.setConf(r.raft.ApplyConfChange(cc))
			at.keepHorizon(cc.Context)
			continue
		}
		p := new(nodev1.Proposal)
		if proto.Unmarshal(e.Data, p) != nil {
			continue // no leader appends such an entry
		}
		if err := known.CheckDecoded(e.Data, p); err != nil {
			r.outdated = true
			r.fail("entry %d, from %s: %w; %s", at.Index, p.Member, err, UpgradeAdvice)
			return
		}
		if me := at.member(r.Name); p.GetBegin() == r.Nonce && me.GetIncarnation() != 0 && me.GetNonce() != r.Nonce {
			r.horizon.observeBeginning(at.Position)
		}
		if at.skip(p) {
			b.skips = append(b.skips, lastSkip(at.Position))
		}
		if entry, ok := at.take(p); ok {
			entry.Mine = entry.Member == r.Name && at.member(r.Name).GetNonce() == r.Nonce
			b.Entries = append(b.Entries, entry)
			r.observeEntry(entry)
			if len(entry.Payload) > 0 {
				r.awaitConfirmation(entry)
			}
		}
	}
	r.hand(b, at)
}

// hand gives a batch to the driver, and then checks what its position says of this keeper.
func (r *Replica) hand(b *Batch, at place) {
	b.to, r.decided = at, at
	r.considerRefill()
	r.listPeers()
	r.out.Batches = append(r.out.Batches, b)

	me := at.member(r.Name)
	if r.wasAddedAgain(me) {
		b.GivesUp = r.outbox.lastSeq
		r.rejoin()
	}
	switch {
	case me.GetNonce() == r.Nonce:
		if r.incarnation == 0 && b.Install {
			r.horizon.observeBeginning(at.Position)
		}
		if r.incarnation != me.Incarnation {
			r.incarnation = me.Incarnation
			r.listPeers()
		}
		r.observeTaken(me.Seq)
		r.outbox.dropThrough(me.Seq, r.watch.hedged, r.now.Mono)
	case me.GetIncarnation() == 0 && r.incarnation != 0:
		r.failAsRemoved()
	case r.incarnation != 0:
		r.fail("another process has started as %s; make sure that only one runs under that name", r.Name)
	}
}

// wasAddedAgain reports whether our incarnation has ended, though we are a member and no other process has begun one.
// So it is when a removal and an addition come in one batch or snapshot. A late copy of our first proposal may have begun the next already.
func (r *Replica) wasAddedAgain(me *nodev1.Member) bool {
	hasEnded := me != nil && r.incarnation != 0 && me.Incarnation != r.incarnation
	return hasEnded && (me.Incarnation == 0 || me.Nonce == r.Nonce)
}

// rejoin has this process wait for a new incarnation, as if it had just started. What it proposed in the last may
// or may not have taken effect, so one mark stands for all of that.
func (r *Replica) rejoin() {
	r.Logger.Info("this keeper was removed and added again, and is joining afresh")
	r.incarnation, r.restart.began = 0, 0
	r.restart.cleanStop, r.restart.resumed = nil, false
	r.outbox = outbox{lastSeq: r.outbox.lastSeq}
	_, _ = r.SubmitWith(Urgent, &nodev1.Proposal{Passes: r.outbox.lastSeq}) // an empty outbox has room
	r.listPeers()
}

// Applied reports that the state has reached a batch's position, and durably so for a snapshot.
func (r *Replica) Applied(b *Batch) {
	r.applied = b.to
	r.applySkips(b)
	if me := b.to.member(r.Name); me.GetNonce() == r.Nonce {
		r.outbox.observeApplied(me.Seq)
	}
	r.noteDate()
	r.horizon.appliedAt = r.now.Mono
	r.raiseHorizon()
	for _, m := range b.then {
		r.deliver(m)
	}
	if b.Install {
		r.log.installing--
		r.fetcher.pulling = false
		r.releaseWrites()
	}
	r.considerSync()
}

// take applies a proposal to the position, and reports whether it took effect.
//
// A proposal counts only as the next one of its member's present incarnation. That one rule lets a keeper
// resend freely, keeps each incarnation's proposals in order, and silences an incarnation that has been replaced.
func (at place) take(p *nodev1.Proposal) (Entry, bool) {
	m := at.member(p.Member)
	if m == nil || p.Incarnation != m.Incarnation {
		return Entry{}, false
	}
	switch {
	case p.GetBegin() != 0 && p.GetBegin() != m.Nonce:
		m.Incarnation = at.Index
		m.Nonce = p.GetBegin()
		m.Seq = 0
		at.History = cmp.Or(at.History, m.Nonce)
	case m.Incarnation != 0 && follows(p, m.Seq):
		m.Seq = p.Seq
	default:
		return Entry{}, false
	}

	m.Time, m.Term = p.Time, p.Term
	if at.heeds(p.GetWitness()) {
		at.closeWindows(true)
	}
	logtime.Advance(at.Position, logtime.Reading{
		Clocks: at.voters().Reached(func(voter uint64) int64 { return at.memberByID(voter).GetTime() }),
		Fresh:  at.voters().Reached(func(voter uint64) int64 { return int64(at.memberByID(voter).GetTerm()) }) >= int64(at.Term),
		Term:   at.Term, Stamp: p.Stamp,
	})
	refused := at.changeMembersInOrder(p)
	if c := p.GetConfirmTime(); c != nil {
		refused = logtime.Confirm(at.Position, c.Now, c.PutBack)
		if refused == nil && c.Attests {
			logtime.Attest(at.Position)
		}
	}
	return Entry{
		Index: at.Index, Member: m.Name, Incarnation: m.Incarnation, Seq: m.Seq, Payload: p.GetPayload(), Begin: m.Seq == 0, Refused: refused,
		Term: at.Term, Salt: p.GetBegin() ^ uint64(p.Stamp), Skipped: at.Skipped, Resumed: at.Resumed,
		Time: at.Time, Settled: logtime.Settled(at.Position), Era: at.Timekeeping.GetEra(), Used: logtime.Used(at.Position),
		Witnessed: at.Timekeeping.GetWitnessed(), Steady: at.Timekeeping.GetSteady(), IsSure: logtime.IsSure(at.Position),
	}, true
}

const maxMembers = 32

// LeastVoters is how many must be left when a region gives up its vote. Any fewer could not lose one.
const LeastVoters = 3

// ErrTooFewVoters is why a region may not give up its vote.
var ErrTooFewVoters = errors.New("that would leave fewer than three voters; add a keeper in another region and promote it first")

// ErrAnotherDemotion refuses a demotion that was judged safe without another, which has since been saved.
var ErrAnotherDemotion = errors.New("another region is giving up its vote; let it finish, or promote its voter to call that off")

// ErrOvertaken refuses a change of members that would undo a later one.
var ErrOvertaken = errors.New("another change of that keeper, or of its region's vote, has overtaken this one; look at `tollgate status`, and try again")

// changeMembersInOrder is changeMembers, unless the change has been overtaken.
func (at place) changeMembersInOrder(p *nodev1.Proposal) error {
	if p.Order == nil {
		return at.changeMembers(p)
	}
	name := cmp.Or(p.GetAdd().GetName(), p.GetPromote(), p.GetRemove())
	for _, m := range slices.Concat(at.Members, at.Removed) {
		losesVote := p.GetPromote() != "" && m.Voter && region(m.Name) == region(name)
		if (m.Name == name || losesVote) && m.ChangedAt > p.Order.UnchangedSince {
			return ErrOvertaken
		}
	}
	if err := at.changeMembers(p); err != nil {
		return err
	}
	if m := find(slices.Concat(at.Members, at.Removed), named(name)); m != nil {
		m.ChangedAt = max(m.ChangedAt, p.Order.Version)
	}
	return nil
}

// changeMembers says who is meant to vote. The leader brings Raft's configuration along.
func (at place) changeMembers(proposal *nodev1.Proposal) error {
	switch p := proposal.Kind.(type) {
	case *nodev1.Proposal_Add:
		if m := at.member(p.Add.GetName()); m != nil {
			m.Address, m.Moved = p.Add.GetAddress(), m.Moved || p.Add.GetMoved()
			return nil
		}
		if len(at.Members) == maxMembers {
			return errors.New("the cluster has as many keepers as it can; remove a standby first")
		}
		was := find(at.Removed, named(p.Add.GetName()))
		hasMoved := was != nil && (was.Moved || was.Address != p.Add.GetAddress())
		at.Members = append(at.Members, &nodev1.Member{Name: p.Add.GetName(), Address: p.Add.GetAddress(), Moved: p.Add.GetMoved() || hasMoved})
		at.Removed = slices.DeleteFunc(at.Removed, named(p.Add.GetName()))

	case *nodev1.Proposal_Promote:
		// A recovery must hear from whoever is meant to vote, and one that never ran may have no way to join.
		if at.member(p.Promote).GetIncarnation() == 0 {
			return errors.New("no such keeper has run yet; add it, start it and let it catch up first")
		}
		for _, m := range at.Members {
			if region(m.Name) == region(p.Promote) {
				m.Voter = m.Name == p.Promote
			}
		}

	case *nodev1.Proposal_DemoteRegion:
		voters := slices.DeleteFunc(slices.Clone(at.Members), func(m *nodev1.Member) bool { return !m.Voter })
		if m := find(voters, func(m *nodev1.Member) bool { return region(m.Name) == p.DemoteRegion }); m != nil {
			if len(voters) <= LeastVoters {
				return ErrTooFewVoters
			} else if len(voters) < int(proposal.VotingRegions) {
				return ErrAnotherDemotion
			}
			m.Voter = false
		}

	case *nodev1.Proposal_Remove:
		if at.member(p.Remove).GetVoter() || at.votes(ID(p.Remove)) {
			return errors.New("that keeper votes; promote another in its region first")
		}
		if m := at.member(p.Remove); m != nil && proposal.Remembers { // configs may go on listing its address
			at.Removed = append(at.Removed[max(len(at.Removed)+1-maxMembers, 0):], &nodev1.Member{Name: m.Name, Address: m.Address, Moved: m.Moved, ChangedAt: m.ChangedAt})
		}
		at.Members = slices.DeleteFunc(at.Members, named(p.Remove))
	}
	return nil
}
