package forward

import (
	"sync"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
)

// A party is the checks of one round that wait for the region's bank.
// No goroutine waits for them. Whichever brings the last answer writes theirs, which never blocks.
type party struct {
	handlers []*handler
	needs    gate.Needs
	answered func() // resume, made once so that a round allocates nothing
}

var parties sync.Pool

// with adds a check that Borrows to a party, or to a new one if that is nil.
func (p *party) with(h *handler, e *http1.Exchange) *party {
	if p == nil {
		p, _ = parties.Get().(*party)
	}
	if p == nil {
		p = new(party)
		p.answered = p.resume
	}
	if h.later == nil {
		h.later = func(done func()) {
			h.done = done
			h.meet()
		}
	}
	h.due, h.response, e.Later = false, &e.Response, h.later
	p.handlers = append(p.handlers, h)
	p.needs.Add(&h.check.Answer)
	return p
}

func (p *party) resume() {
	for _, h := range p.handlers {
		h.meet()
	}
	clear(p.handlers)
	p.handlers = p.handlers[:0]
	parties.Put(p)
}

// meet is called when the server has let go of the response, and when the bank has answered. The later of the two answers the check.
func (h *handler) meet() {
	if h.met.Add(1)%2 == 1 {
		return
	}
	if h.gate.Resume(&h.check.Call, &h.check.Answer) {
		h.write(h.response, &h.check.Answer)
		h.done()
		return
	}
	go func() {
		h.gate.Wait(&h.check.Call, &h.check.Answer)
		h.write(h.response, &h.check.Answer)
		h.done()
	}()
}
