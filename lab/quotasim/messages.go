package quotasim

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A Message is a *nodev1.Frame, a *nodev1.MarkRequest, a *nodev1.MarkReply, a LoanRequest or a LoanAnswer.
type Message = proto.Message

// A LoanRequest asks a lender for units.
type LoanRequest struct {
	*nodev1.Loans
	answered func()
}

// A LoanAnswer brings them.
type LoanAnswer LoanRequest

// Receive takes in a message, and answers it if it is a request. from may be nil for a frame, which names its own sender.
func (p *Process) Receive(from *Process, m Message) {
	now := p.Host.Now()
	switch m := m.(type) {
	case *nodev1.Frame:
		p.Holder.Receive(m, now)
	case *nodev1.MarkRequest:
		reply := p.Serve(m, from.Self().Name, now)
		if reply == nil {
			return
		}
		if p.Lists(m.Spender, from.Self().Name) {
			p.Spenders[m.Spender] = from
		}
		p.Host.Send(from, reply)
	case *nodev1.MarkReply:
		p.Spender().Take(m, now)
	case LoanRequest:
		p.Table.Give(m.Loans, now)
		p.Host.Send(from, LoanAnswer(m))
	case LoanAnswer:
		p.Table.Take(m.Loans, now)
		m.answered()
	}
}

// Borrow asks for the needs of a bill whose outcome is grant.Borrow, in one message to each lender.
// It calls then once all that could be reached have answered, and never if a message is lost.
func (p *Process) Borrow(needs []grant.Need, then func()) {
	owed := 1
	answered := func() {
		owed--
		if owed == 0 {
			then()
		}
	}
	defer answered()

	var lenders []*Process // in the order of the needs, so that a seed repeats
	requests := map[*Process]*nodev1.Loans{}
	for _, need := range needs {
		lender := p.linkTo(need.Lender)
		if lender == nil {
			p.Table.Unreachable(need, p.Host.Now())
			continue
		}
		if requests[lender] == nil {
			requests[lender] = &nodev1.Loans{Epoch: p.Table.Deal().Epoch}
			lenders = append(lenders, lender)
		}
		requests[lender].Loans = append(requests[lender].Loans, need.Loan())
	}
	for _, lender := range lenders {
		owed++
		p.Host.Send(lender, LoanRequest{requests[lender], answered})
	}
}

// EndTurn sends what a gate does at the end of a turn, and returns how long it then rests.
func (p *Process) EndTurn() (rest time.Duration) {
	out, rest := p.Holder.EndTurn(p.Host.Now())
	p.post(out)
	return rest
}

// SendFrames sends all that the holder has to send.
func (p *Process) SendFrames() { p.post(p.Holder.Flush()) }

// SendUrgentFrames sends the holder's frames to neighbours if a call is waiting on any, as a gate does at once.
func (p *Process) SendUrgentFrames() { p.post(p.Holder.FlushUrgent()) }

func (p *Process) post(out custody.Output) {
	for _, parcel := range out.Near {
		p.Host.SendFrame(parcel, false)
	}
	for _, parcel := range out.Far {
		p.Host.SendFrame(parcel, true)
	}
	if out.Command != nil {
		for _, d := range out.Command.Draws {
			d.Gate = p.Self().Incarnation // a real keeper fills this in, from the link
		}
		for _, d := range out.Command.Deposits {
			if d.Serial == 0 {
				d.Gate = p.Self().Incarnation
			}
		}
		p.Host.Submit(out.Command)
	}
}

// SendMarks sends all that the node has to send about long windows.
func (p *Process) SendMarks() {
	must(p.Node.Check())
	out := p.Flush(p.Host.Now())
	if out.Request != nil {
		if to := p.Host.Find(p.Spender().Broker().GetIncarnation()); to != nil {
			p.Host.Send(to, out.Request)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(out.Recalls)) {
		if to := p.Spenders[number]; to != nil {
			p.Host.Send(to, out.Recalls[number])
		}
	}
	if out.Command != nil {
		p.Host.Submit(&nodev1.QuotaCommand{Broker: out.Command})
	}
	if out.Vote != nil {
		p.Host.Submit(&nodev1.QuotaCommand{Votes: []*nodev1.BrokerVote{out.Vote}})
	}
}

// AboutLongWindows reports whether a command is one that SendMarks submitted, and not one of a holder's.
func AboutLongWindows(c *nodev1.QuotaCommand) bool { return c.Broker != nil || len(c.Votes) > 0 }

// Relay returns what this keeper puts in the log for a command about long windows. A candidate is a keeper
// of the sender's region that is not stopping, and so could be that region's broker.
func (p *Process) Relay(from *Process, c *nodev1.QuotaCommand, candidate bool) *nodev1.QuotaCommand {
	if from == p {
		return c
	}
	var self *nodev1.Broker
	if candidate {
		self = p.Self()
	}
	return broker.Relay(proto.CloneOf(c), from.Self(), self)
}
