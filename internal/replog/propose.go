package replog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// MaxPayload is the size of the largest proposal.
const MaxPayload = 4 << 20

var (
	// ErrBusy means that a proposal was not taken, and so will not take effect.
	ErrBusy = replica.ErrBusy
	// ErrUnknown means that a proposal may or may not have taken effect.
	ErrUnknown = errors.New("a majority of regions did not confirm it in time")
	// ErrRefused means that a change of members, or of the time, was not made.
	ErrRefused = errors.New("refused")
)

// Haste says how long the leader may hold a proposal, to append it together with others (replica/gather.go).
type Haste = replica.Haste

const (
	Ordinary = replica.Ordinary
	Urgent   = replica.Urgent
	Bulk     = replica.Bulk
)

// Outcome is what became of a saved proposal.
type Outcome struct {
	Index uint64
	Value any // from Machine.Apply
}

// Pending is a proposal on its way.
type Pending struct {
	log     *Log
	seq     uint64        // its place in this incarnation, which the log's lock guards
	done    chan struct{} // closed once outcome and err are final; until then the log's lock guards them
	outcome Outcome
	err     error
}

// Submit queues a payload without waiting. Payloads take effect in that order, and at most once.
func (l *Log) Submit(payload []byte) (*Pending, error) { return l.SubmitWith(Ordinary, payload) }

// SubmitWith is Submit for a payload that may wait less than others to be appended, or longer.
// While the log is clogged, an urgent one may take effect before earlier ones that are not.
func (l *Log) SubmitWith(haste Haste, payload []byte) (*Pending, error) {
	if len(payload) > MaxPayload {
		return nil, fmt.Errorf("%d bytes is more than the log takes in one entry (%d); split it", len(payload), MaxPayload)
	}
	if l.Check != nil {
		if err := l.Check(payload); err != nil {
			return nil, err
		}
	}
	return l.submit(haste, &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: payload}})
}

func (l *Log) submit(haste Haste, proposal *nodev1.Proposal) (p *Pending, err error) {
	p = &Pending{log: l, done: make(chan struct{})}
	l.do(func(r *replica.Replica) {
		if l.proposals.stopped || len(l.proposals.queue) == maxPending {
			err = ErrBusy
		} else if p.seq, err = r.SubmitWith(haste, proposal); err == nil {
			l.proposals.insert(p)
		}
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Wait returns once the proposal is saved: it is applied here, and a majority of regions durably
// knows that it is committed. If ctx ends first its fate is unknown, and it is not sent again.
func (p *Pending) Wait(ctx context.Context) (Outcome, error) {
	select {
	case <-p.done:
		return p.outcome, p.err
	case <-ctx.Done():
		p.log.do(func(r *replica.Replica) { r.Abandon(p.seq) })
		return Outcome{}, fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
}

// Propose submits a payload and waits for it.
func (l *Log) Propose(ctx context.Context, payload []byte) (Outcome, error) {
	p, err := l.Submit(payload)
	if err != nil {
		return Outcome{}, err
	}
	return p.Wait(ctx)
}

// changeMember makes a change of one member. Without an order, it takes effect however late it arrives.
func (l *Log) changeMember(ctx context.Context, order *nodev1.MemberOrder, p *nodev1.Proposal) error {
	p.Order = order
	return l.change(ctx, p)
}

// Add makes a keeper a standby, or moves a member to a new address.
func (l *Log) Add(ctx context.Context, name, address string, order *nodev1.MemberOrder) error {
	if err := pki.CheckName(name); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	members := l.Status().Members
	known := l.listedAddress(name) // if it was removed, the configs may still list its old address
	if i := slices.IndexFunc(members, func(m replica.MemberStatus) bool { return m.Name == name }); i >= 0 {
		known = members[i].Address
	}
	member := &nodev1.Member{Name: name, Address: address, Moved: known != "" && known != address}
	return l.changeMember(ctx, order, &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: member}})
}

// Promote gives a standby its region's vote. The keeper that had it becomes a standby.
// The log saves the wish first and Raft's configuration follows, so Promote waits for both.
func (l *Log) Promote(ctx context.Context, name string, order *nodev1.MemberOrder) error {
	if !slices.ContainsFunc(l.Status().Members, func(m replica.MemberStatus) bool {
		return m.Name == name && m.InTouch && m.Standing == nodev1.Standing_STANDING_CURRENT
	}) {
		return fmt.Errorf("%w: %s is not a member that is up and current; add it, start it and let it catch up first", ErrRefused, name)
	}
	if err := l.changeMember(ctx, order, &nodev1.Proposal{Kind: &nodev1.Proposal_Promote{Promote: name}}); err != nil {
		return err
	}
	return l.awaitVoter(ctx, pki.Region(name), name)
}

// MayDemote says why a region cannot give up its vote now, if it cannot.
func (l *Log) MayDemote(region string) error { return mayDemote(l.Status().Members, region) }

func mayDemote(members []replica.MemberStatus, region string) error {
	var staying, down []string
	votes := false
	for _, m := range members {
		switch {
		case !m.Voter:
		case pki.Region(m.Name) == region:
			votes = true
		default:
			if staying = append(staying, m.Name); !m.InTouch || m.Standing != nodev1.Standing_STANDING_CURRENT {
				down = append(down, m.Name)
			}
		}
	}
	needed := (len(staying)+1)/2 + 1 // a majority of the old voters, all of which stay (Replica.considerReconfiguring)
	switch {
	case votes && len(staying) < replica.LeastVoters:
		return fmt.Errorf("%w: %w", ErrRefused, replica.ErrTooFewVoters)
	case votes && len(staying)-len(down) < needed:
		return fmt.Errorf("%w: the voters that are up would be no majority; bring back or retire %s first", ErrRefused, strings.Join(down, " or "))
	}
	return nil
}

// Demote takes away a region's vote. Its keepers become standbys.
// If another region is giving up its own, this one is judged again when that has had time to end.
func (l *Log) Demote(ctx context.Context, region string) error {
	const tries, pause = 10, 400 * time.Millisecond
	err := l.proposeDemotion(ctx, l.Status().Members, region)
	for try := 1; try < tries && errors.Is(err, replica.ErrAnotherDemotion) && clock.Sleep(ctx, pause); try++ {
		err = l.proposeDemotion(ctx, l.Status().Members, region)
	}
	if err != nil {
		return err
	}
	return l.awaitVoter(ctx, region, "")
}

// proposeDemotion judges a demotion by some members, and has the log refuse it if fewer of them are meant to vote by then.
func (l *Log) proposeDemotion(ctx context.Context, members []replica.MemberStatus, region string) error {
	if err := mayDemote(members, region); err != nil {
		return err
	}
	voting := map[string]bool{}
	for _, m := range members {
		if m.Voter {
			voting[pki.Region(m.Name)] = true
		}
	}
	p := &nodev1.Proposal{Kind: &nodev1.Proposal_DemoteRegion{DemoteRegion: region}}
	p.VotingRegions = uint32(len(voting))
	return l.change(ctx, p)
}

// awaitVoter waits until Raft's configuration has no voter in a region but the named one.
func (l *Log) awaitVoter(ctx context.Context, region, name string) error {
	amiss := func(m replica.MemberStatus) bool {
		return pki.Region(m.Name) == region && m.Voter != (m.Name == name)
	}
	for slices.ContainsFunc(l.Status().Members, amiss) {
		if !clock.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
		}
	}
	return nil
}

// IsMember reports whether a keeper is a member, as far as this one has heard.
func (l *Log) IsMember(name string) bool {
	return slices.ContainsFunc(l.Status().Members, func(m replica.MemberStatus) bool { return m.Name == name })
}

// Remove takes a standby out of the cluster.
func (l *Log) Remove(ctx context.Context, name string, order *nodev1.MemberOrder) error {
	if name == l.Name {
		return fmt.Errorf("%w: a keeper cannot remove itself; ask another", ErrRefused)
	}
	return l.changeMember(ctx, order, &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: name}, Remembers: true})
}

// ConfirmTime takes an operator's word that the time is about now, and moves the log's time to the
// keepers' clocks if they agree. It goes back only if putBack is set.
func (l *Log) ConfirmTime(ctx context.Context, now time.Time, putBack bool) error {
	c := &nodev1.TimeConfirmation{Now: now.UnixMilli(), PutBack: putBack, Attests: true}
	return l.change(ctx, &nodev1.Proposal{Kind: &nodev1.Proposal_ConfirmTime{ConfirmTime: c}})
}

// Witness takes a gate's word that it has come to a version which a recovery skipped. It returns once the open
// windows of quota have been closed on that account, now or earlier (replica/witness.go).
func (l *Log) Witness(ctx context.Context, gate string, version uint64) error {
	heeds := false
	l.do(func(r *replica.Replica) { heeds = r.Heeds(version) })
	if !heeds {
		return nil
	}
	l.Logger.Error(replica.LossAdvice, "witness", gate)
	return l.change(ctx, &nodev1.Proposal{Kind: &nodev1.Proposal_Witness{Witness: version}})
}

// change makes a proposal that the log itself carries out.
func (l *Log) change(ctx context.Context, proposal *nodev1.Proposal) error {
	p, err := l.submit(Ordinary, proposal)
	if err == nil {
		_, err = p.Wait(ctx)
	}
	return err
}

// maxPending bounds the proposals of a keeper that reaches the leader through another, but no
// majority: they are applied, and never confirmed.
const maxPending = 8192

// proposals are this incarnation's, in order. The first few have been applied, and wait to be confirmed.
type proposals struct {
	queue       []*Pending // at most maxPending, none of them done
	unconfirmed int        // queue[:unconfirmed] have their outcomes, and queue[unconfirmed:] are not yet applied
	stopped     bool       // the log has stopped, so the queue is empty and takes no more
}

// insert puts a new proposal in its place, and moves back those that it has overtaken.
func (ps *proposals) insert(p *Pending) {
	i := len(ps.queue)
	for ; i > 0 && ps.queue[i-1].seq >= p.seq; i-- {
		ps.queue[i-1].seq++
	}
	ps.queue = slices.Insert(ps.queue, i, p)
}

func (ps *proposals) applied(b *replica.Batch, values []any, nonce uint64) {
	for i, e := range b.Entries {
		if !e.Mine {
			continue
		}
		ps.pass(e.Seq - min(e.Seq, 1))
		if p := ps.next(); p != nil && p.seq == e.Seq {
			p.outcome = Outcome{Index: e.Index, Value: values[i]}
			if e.Refused != nil {
				p.err = fmt.Errorf("%w: %w", ErrRefused, e.Refused)
			}
			ps.unconfirmed++
		}
	}
	ps.pass(b.GivesUp)
	// A snapshot takes us past proposals without telling what came of them.
	for _, m := range b.Position.Members {
		if m.Nonce == nonce {
			ps.pass(m.Seq)
		}
	}
}

// pass gives up the proposals up to seq that have no outcome, since the log has gone beyond them.
func (ps *proposals) pass(seq uint64) {
	for p := ps.next(); p != nil && p.seq <= seq; p = ps.next() {
		p.err = ErrUnknown
		ps.unconfirmed++
	}
}

func (ps *proposals) next() *Pending {
	if ps.unconfirmed == len(ps.queue) {
		return nil
	}
	return ps.queue[ps.unconfirmed]
}

func (ps *proposals) confirm(confirmed func() uint64) {
	for ps.unconfirmed > 0 && ps.queue[0].outcome.Index <= confirmed() {
		close(ps.queue[0].done)
		ps.queue[0] = nil
		ps.queue, ps.unconfirmed = ps.queue[1:], ps.unconfirmed-1
	}
}

func (ps *proposals) stop() {
	for _, p := range ps.queue {
		p.outcome, p.err = Outcome{}, ErrUnknown
		close(p.done)
	}
	*ps = proposals{stopped: true}
}
