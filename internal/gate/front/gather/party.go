package gather

import "github.com/tollgate/tollgate/internal/gate"

// A party is the calls of one run that wait for the region's bank.
// No goroutine waits for them, and their answers share a write.
type party[Ticket any] struct {
	reader    *Reader[Ticket]
	tickets   []Ticket
	exchanges []*exchange
	needs     gate.Needs

	answered, task func() // made once, so that a run allocates nothing
}

// borrow has a call that is held, and that Borrows, wait with the others of its run.
func (r *Reader[Ticket]) borrow(t Ticket, x *exchange) {
	if r.party == nil {
		r.party, _ = r.port.parties.Get().(*party[Ticket])
	}
	if r.party == nil {
		p := new(party[Ticket])
		r.party, p.answered, p.task = p, p.answer, p.resume
	}
	p := r.party
	p.reader, p.tickets, p.exchanges = r, append(p.tickets, t), append(p.exchanges, x)
	p.needs.Add(&x.Answer)
}

// answer runs on whichever goroutine has brought the last receipt. A peer who does not read must not hold that up.
func (p *party[Ticket]) answer() {
	if p.reader.quick != nil {
		p.resume()
	} else {
		go p.task()
	}
}

// resume answers the calls. The few that must wait again do so one by one.
func (p *party[Ticket]) resume() {
	r, port := p.reader, p.reader.port
	d := port.desks.Get().(*desk)
	for i, x := range p.exchanges {
		if port.gate.Resume(&x.Call, &x.Answer) {
			r.answerHeld(p.tickets[i], x, d)
		} else {
			go r.wait(p.tickets[i], x)
		}
	}
	port.desks.Put(d)
	clear(p.tickets)
	clear(p.exchanges)
	p.reader, p.tickets, p.exchanges = nil, p.tickets[:0], p.exchanges[:0]
	port.parties.Put(p)
	if r.quick != nil {
		r.quick.FlushNow()
	} else {
		r.line.Flush()
	}
}
