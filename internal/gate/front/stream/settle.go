package stream

import (
	"sync"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/settle"
)

// A settleParty is settlements that go to the bank together. No goroutine waits for them.
type settleParty struct {
	*stream
	all    []gate.Settlement
	ids    []uint64
	meters []cost.Meter // behind those of all
	public batch.Answer
	out    []byte

	answered func() // resume, made once, so that a turn allocates nothing
}

var settleParties sync.Pool

// addSettlement takes the settlement that has just been read. It keeps views of the message until sendSettlements.
func (d *scratch) addSettlement() {
	w := &d.wire
	if !d.trustFacts {
		var refusal batch.Answer
		settle.Refuse(&refusal, batch.BadRequest, settle.Untrusted)
		refusal.ID = w.ID
		d.out = batch.AppendAnswer(d.out, &refusal)
		return
	}
	if d.settling == nil {
		d.settling, _ = settleParties.Get().(*settleParty)
	}
	if d.settling == nil {
		d.settling = new(settleParty)
		d.settling.answered = d.settling.resume
	}
	p, spent := d.settling, w.WholeCost()
	p.meters = append(p.meters, w.Meters...)
	spent.Meters = p.meters[len(p.meters)-len(w.Meters):]
	p.all, p.ids = append(p.all, gate.Settlement{Ticket: w.Ticket, Status: int(w.Status), Cost: spent}), append(p.ids, w.ID)
}

// sendSettlements comes before the checks that were read with them, which may need the places that they free.
func (d *scratch) sendSettlements() {
	if p := d.settling; p != nil {
		p.stream, d.settling = d.stream, nil
		d.owe()
		d.gate.Settle(p.all, p.answered)
	}
}

// resume answers the settlements, on whichever goroutine has brought their last result, so it never waits.
func (p *settleParty) resume() {
	defer p.stream.release()
	for i := range p.all {
		settle.Answer(&p.public, p.all[i].Result)
		p.public.ID = p.ids[i]
		p.out = batch.AppendAnswer(p.out, &p.public)
	}
	p.call.Send(p.out)
	p.call.FlushNow()
	clear(p.all)
	clear(p.meters)
	p.stream, p.all, p.ids, p.meters, p.out = nil, p.all[:0], p.ids[:0], p.meters[:0], p.out[:0]
	settleParties.Put(p)
}
