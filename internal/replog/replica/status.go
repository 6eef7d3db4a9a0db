package replica

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Status is the log as one keeper sees it.
type Status struct {
	Standing    nodev1.Standing
	WaitingFor  string // in words, if for anything
	Leader      string
	Term        uint64
	History     uint64
	Incarnation uint64           // zero until it has begun
	Time        clock.UnixMillis // the log's

	First, Applied, Committed uint64
	// CatchingUp is set while a majority of the others is current, and this keeper is not.
	CatchingUp bool
	// AwaitsJoiner is set while it keeps more log than usual, for a member that joins from a snapshot.
	AwaitsJoiner bool

	Members []MemberStatus
}

// MemberStatus is a keeper as another, or it itself, sees it.
type MemberStatus struct {
	Name, Address string
	Voter         bool // in Raft's configuration
	InTouch       bool
	Standing      nodev1.Standing
	Committed     uint64
	Silent        time.Duration // since its last report
}

// Status describes the replica to an operator.
func (r *Replica) Status() Status {
	first, _ := r.log.storage.FirstIndex()
	s := Status{
		Standing: r.standing(), WaitingFor: r.waitingFor(), Leader: r.leader(), Term: r.term(),
		History: r.applied.GetHistory(), Incarnation: r.incarnation, Time: r.applied.GetTime(),
		First: first, Applied: r.applied.GetIndex(), Committed: r.committed(), AwaitsJoiner: r.log.spared > 0,
	}
	if r.leftBehind() != "" {
		s.Standing = waiting
	}
	s.CatchingUp = s.Standing != current && !r.stranded && r.othersSuffice()
	for _, m := range r.Members() {
		ms := MemberStatus{Name: m.Name, Address: m.Address, Voter: r.decided.votes(ID(m.Name)), InTouch: true, Standing: s.Standing, Committed: r.log.commit}
		if m.Name != r.Name {
			p := r.peer(m.Name)
			ms.InTouch = r.inTouch(p)
			ms.Standing = p.report.GetStanding()
			ms.Committed = p.GetCommit()
			ms.Silent = r.now.Mono - p.received
		}
		s.Members = append(s.Members, ms)
	}
	return s
}

// leftBehind tells the operator what to do if this keeper was current, and cannot go on because too many
// voters are of another history now. That happens to one that was cut off or paused during a restore.
func (r *Replica) leftBehind() (advice string) {
	isForeign := func(p *peer) bool { return p != nil && p.foreign }
	foreign := r.voters(isForeign)
	if len(foreign) == 0 || r.standing() != current || r.majority(func(p *peer) bool { return !isForeign(p) }) {
		return ""
	}
	return fmt.Sprintf("an operator, since %s hold another cluster's data; if they were restored from a backup, stop this keeper, empty its data folder and start it again",
		strings.Join(foreign, ", "))
}

func (r *Replica) considerLeftBehind() {
	advice := r.leftBehind()
	if advice != "" && !r.restart.stranded {
		r.Logger.Error("this keeper is of another history than the rest", "waiting_for", advice)
	}
	r.restart.stranded = advice != ""
}

func (r *Replica) waitingFor() string {
	if r.stranded {
		return strandedAdvice
	}
	if advice := cmp.Or(r.leftBehind(), r.lostDisks()); advice != "" || r.standing() == current {
		return advice
	}
	for p := range r.others() {
		if p.foreign {
			return fmt.Sprintf("%s, which holds another cluster's data; after a restore, empty the data folder of every other keeper", p.name)
		}
	}
	switch unheard := r.voters(func(p *peer) bool { return !p.excused && (r.unheard(p) || !r.inTouch(p)) }); {
	case r.fetcher.pulling:
		return "a snapshot"
	case r.othersSuffice():
		return "the log's tail"
	case len(unheard) == 0 && len(r.possibleSuccessors()) > 0:
		return fmt.Sprintf("%s, which may have taken the votes of keepers whose disks are empty or old; start them, or, if they never did, run `tollgate vouch` on this keeper",
			strings.Join(r.possibleSuccessors(), ", "))
	case len(unheard) == 0 && r.allSeemEmpty() && len(r.unheardStandbys()) > 0:
		return r.foundingAdvice()
	case len(unheard) == 0:
		return "an election"
	case r.decided.Position == nil:
		return fmt.Sprintf("%s; start them, or add this keeper as a member if the cluster runs already", strings.Join(unheard, ", "))
	default:
		return fmt.Sprintf("%s; start them, or, if the disks that are up hold every saved change, run `tollgate vouch` on each waiting keeper", strings.Join(unheard, ", "))
	}
}
