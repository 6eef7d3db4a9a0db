package forward

import (
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/gate/front/settle"
)

const (
	needsTicket = `A settlement needs the header Tollgate-Ticket, or else a body such as [{"ticket": "…", "cost": "tokens=1200", "status": 200}].`
	badStatus   = "The header Tollgate-Status is not a status from 100 to 599."
	repeated    = "The header Tollgate-Ticket, Tollgate-Cost or Tollgate-Status is given more than once."
)

// A settleRequest is a request to /v1/settle, while it waits for the bank.
type settleRequest struct {
	exchange *http1.Exchange
	all      []gate.Settlement
	isList   bool      // it came in the body, and each is answered by itself
	room     cost.Cost // for the cost of one that came in headers
	public   batch.Answer
	writer   reply.Writer

	later func(done func()) // the exchange's Later
	done  func()
	met   atomic.Uint32
}

// prepareSettlement adds a request to its round's party, or refuses it.
func (h *handler) prepareSettlement(e *http1.Exchange, p *settleParty) *settleParty {
	if h.settlement == nil {
		s := new(settleRequest)
		s.later = func(done func()) {
			s.done = done
			s.meet()
		}
		h.settlement = s
	}
	s, fault := h.settlement, settle.Untrusted
	if s.exchange = e; string(e.Request.Method) != http.MethodPost {
		e.Response.Status(http.StatusMethodNotAllowed)
		e.Response.Header("Allow", []byte(http.MethodPost))
		e.Response.End(plainText, []byte("POST settles a ticket.\n"))
		return p
	}
	if h.trust.Facts {
		fault = s.read(&e.Request)
	}
	if fault == "" {
		return p.with(s)
	}
	settle.Refuse(&s.public, batch.BadRequest, fault)
	s.writeRefusal()
	return p
}

func (s *settleRequest) read(r *http1.Request) (fault string) {
	var values [3][]byte
	for _, h := range r.Headers {
		for i, name := range [...]string{"tollgate-ticket", "tollgate-cost", "tollgate-status"} {
			if !h.Is(name) {
				continue
			} else if values[i] != nil {
				return repeated
			}
			values[i] = h.Value // which is not nil, even if it is empty
		}
	}
	ticket, costs, status := values[0], values[1], values[2]
	if s.isList = ticket == nil && costs == nil && status == nil; s.isList {
		return s.readList(r.Body)
	} else if len(ticket) == 0 {
		return needsTicket
	}
	one := gate.Settlement{Ticket: ticket}
	if status != nil {
		n, err := strconv.ParseUint(string(status), 10, 16)
		if one.Status = int(n); err != nil || n < 100 || n > 599 {
			return badStatus
		}
	}
	if costs != nil {
		if err := s.room.Parse(costs); err != nil {
			return err.Error()
		}
		one.Cost = s.room
	}
	s.all = append(s.all[:0], one)
	return ""
}

func (s *settleRequest) readList(body []byte) (fault string) {
	var list []struct {
		Ticket string `json:"ticket"`
		Cost   string `json:"cost"`
		Status int    `json:"status"`
	}
	if json.Unmarshal(body, &list) != nil || len(list) == 0 {
		return needsTicket
	}
	s.all = s.all[:0]
	for _, entry := range list {
		one := gate.Settlement{Ticket: []byte(entry.Ticket), Status: entry.Status}
		if entry.Cost != "" && one.Cost.Parse([]byte(entry.Cost)) != nil {
			one.Cost = cost.Cost{Units: -1, HasUnits: true} // so that the gate refuses this one alone
		}
		s.all = append(s.all, one)
	}
	return ""
}

// meet is called when the server has let go of the response, and when the bank has answered. The later of the two answers the request.
func (s *settleRequest) meet() {
	if s.met.Add(1)%2 == 1 {
		return
	}
	w := &s.exchange.Response
	if s.isList {
		s.writeList()
	} else if settle.Answer(&s.public, s.all[0].Result); s.public.Reason == batch.Allowed {
		w.Status(http.StatusNoContent)
		w.End("", nil)
	} else {
		s.writeRefusal()
	}
	s.done()
}

func (s *settleRequest) writeRefusal() {
	w := &s.exchange.Response
	w.Status(s.public.Reason.Status())
	s.writer.Headers(&s.public, 0, w.Header)
	w.End(reply.ProblemType, s.writer.Problem(&s.public, string(s.public.Detail)))
}

func (s *settleRequest) writeList() {
	type result struct {
		Status int    `json:"status"`
		Reason string `json:"reason,omitempty"`
		Detail string `json:"detail,omitempty"`
	}
	results := make([]result, len(s.all))
	for i := range s.all {
		settle.Answer(&s.public, s.all[i].Result)
		results[i] = result{s.all[i].Result.Status(), s.public.Reason.String(), string(s.public.Detail)}
	}
	body, _ := json.Marshal(results) // numbers and strings always encode
	s.exchange.Response.Status(http.StatusOK)
	s.exchange.Response.End("application/json", body)
}

// A settleParty is the settlements of one round, which go to the bank together.
type settleParty struct {
	requests []*settleRequest
	all      []gate.Settlement
	answered func() // resume, made once so that a round allocates nothing
}

var settleParties sync.Pool

// with adds a request to a party, or to a new one if that is nil.
func (p *settleParty) with(s *settleRequest) *settleParty {
	if p == nil {
		p, _ = settleParties.Get().(*settleParty)
	}
	if p == nil {
		p = new(settleParty)
		p.answered = p.resume
	}
	s.exchange.Later = s.later
	p.requests, p.all = append(p.requests, s), append(p.all, s.all...)
	return p
}

func (p *settleParty) resume() {
	rest := p.all
	for _, s := range p.requests {
		rest = rest[copy(s.all, rest):]
		s.meet()
	}
	clear(p.requests)
	clear(p.all)
	p.requests, p.all = p.requests[:0], p.all[:0]
	settleParties.Put(p)
}
