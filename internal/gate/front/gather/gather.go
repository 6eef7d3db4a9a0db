// Package gather decides the calls of one read together, for the dialects in which a connection carries many
// calls that may be answered in any order: Envoy's and HAProxy's.
//
// The connection's reader decides them in batches, so that their cache misses overlap, and sheds those that have waited
// too long. A call that must wait holds up no other.
package gather

import (
	"bytes"
	"runtime"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/gate/front/released"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/policy"
)

// refusalsPerDecision cost two or three decisions, as on the stream. Most of a refusal is reading it from the socket and writing it back.
const refusalsPerDecision = 24

// A Codec reads a dialect's calls and writes its answers, for one goroutine at a time.
type Codec interface {
	// Credential finds a call's key, and reads as little else as it can. The bytes are good until it is called again.
	Credential(msg []byte) []byte
	// Read fills in r with views of msg. It appends to notes whatever Encode needs to know of the call.
	Read(msg []byte, r *request.Request, notes []byte) []byte
	// Encode returns bytes that are good until it is called again.
	Encode(a *gate.Answer, notes []byte) []byte
}

// A Line takes the answers for one connection. A ticket says which call each is for.
type Line[Ticket any] interface {
	// Answer is lent an answer, on the reader.
	Answer(t Ticket, answer []byte)
	// Hold asks for room to keep a call of some bytes while it waits. It returns the ticket for AnswerHeld.
	Hold(t Ticket, bytes int) (held Ticket, ok bool)
	// AnswerHeld is lent such a call's answer, on another goroutine. The answer leaves with the next Flush.
	AnswerHeld(held Ticket, answer []byte)
	Flush()
}

// A quickLine is a Line whose AnswerHeld never waits for the peer, and nor does FlushNow.
type quickLine interface{ FlushNow() }

// A Port is what the connections of one listener share.
type Port struct {
	gate    *gate.Gate
	places  *gate.Places
	tenants *overload.Tenants

	desks, parties, exchanges sync.Pool
}

// NewPort returns a port at which so many calls may wait.
func NewPort(g *gate.Gate, places int, newCodec func() Codec) *Port {
	p := &Port{gate: g, places: gate.NewPlaces(places), tenants: overload.NewTenants()}
	p.desks.New = func() any { return &desk{codec: newCodec()} }
	p.exchanges.New = func() any { return new(exchange) }
	return p
}

// A desk is the working space for a batch. An idle connection has none.
type desk struct {
	codec     Codec
	exchanges [gate.MaxBatch]*exchange // nil until needed
	batch     gate.Batch               // the first so many of exchanges

	refusal gate.Answer
	refused []byte // the answer to a call that is shed, which is always the same
	shed    int    // calls of this run, which have yet to be counted
}

// An exchange is one call and its answer.
type exchange struct {
	gate.Check
	request request.Request
	notes   []byte
	msg     []byte // a view of the connection's buffer, good only until the call has been checked
}

// A Reader belongs to the goroutine that reads a connection.
type Reader[Ticket any] struct {
	port    *Port
	line    Line[Ticket]
	quick   quickLine // the same, or nil
	shedder overload.Shedder

	// From Begin to End.
	desk    *desk
	pressed bool
	spare   bool           // the next call is the run's first
	tickets []Ticket       // of the batch
	party   *party[Ticket] // nil until a call waits for the bank
}

// NewReader returns the reader of a line.
func NewReader[Ticket any](p *Port, line Line[Ticket]) *Reader[Ticket] {
	quick, _ := line.(quickLine)
	return &Reader[Ticket]{port: p, line: line, quick: quick, shedder: overload.Shedder{Tenants: p.tenants, RefusalsPerDecision: refusalsPerDecision}}
}

// Begin starts a run of calls, which have waited so long.
func (r *Reader[Ticket]) Begin(waited time.Duration) {
	r.desk = r.port.desks.Get().(*desk)
	r.desk.batch.Queued, r.spare = waited, true
	r.pressed = r.shedder.Begin(waited, r.port.gate.Now().Mono)
}

// Add is lent a call until End.
func (r *Reader[Ticket]) Add(t Ticket, msg []byte) {
	if r.pressed {
		// Reading a run and answering it cost more than one decision, so to shed a call that came alone would gain nothing.
		if !r.spare && r.shedder.Sheds(r.credential(msg)) {
			r.shed(t)
			return
		}
		r.spare = false
	}
	d := r.desk
	if d.exchanges[len(r.tickets)] == nil {
		d.exchanges[len(r.tickets)] = r.port.exchanges.Get().(*exchange)
	}
	x := d.exchanges[len(r.tickets)]
	if r.read(x, msg); x.request.Fault != nil {
		r.port.gate.Refuse(policy.BadRequest, x.request.Fault, &x.Answer)
		r.line.Answer(t, d.codec.Encode(&x.Answer, x.notes))
		return
	}
	r.tickets, d.batch.Checks = append(r.tickets, t), append(d.batch.Checks, &x.Check)
	if len(r.tickets) == gate.MaxBatch {
		r.decide()
	}
}

// End answers every call of the run but those that must wait.
func (r *Reader[Ticket]) End() {
	if len(r.tickets) > 0 {
		r.decide()
	}
	if p := r.party; p != nil {
		r.party = nil
		r.port.gate.Borrow(&p.needs, p.answered)
	}
	if d := r.desk; d.shed > 0 {
		r.port.gate.CountShed(d.shed, &d.refusal)
		d.shed = 0
	}
	r.port.desks.Put(r.desk)
	r.desk = nil
}

func (r *Reader[Ticket]) read(x *exchange, msg []byte) {
	x.msg, x.notes = msg, r.desk.codec.Read(msg, &x.request, x.notes[:0])
	x.Call = x.request.Call
	x.Call.Places = r.port.places
}

func (r *Reader[Ticket]) credential(msg []byte) []byte {
	if !r.shedder.WantsCredential() {
		return nil
	}
	return r.desk.codec.Credential(msg)
}

func (r *Reader[Ticket]) shed(t Ticket) {
	d := r.desk
	if d.shed++; d.refused == nil {
		d.refusal.Overrule(policy.Overloaded, nil)
		d.refused = bytes.Clone(d.codec.Encode(&d.refusal, nil))
	}
	r.line.Answer(t, d.refused)
}

func (r *Reader[Ticket]) decide() {
	d, g := r.desk, r.port.gate
	g.CheckAll(&d.batch, g.Now())
	for i, t := range r.tickets {
		x := d.exchanges[i]
		if r.pressed {
			r.shedder.Learn(x.Call.Key, &x.Answer.Verdict)
		}
		released.Buffer(x.msg)
		if !x.Done {
			if held, ok := r.line.Hold(t, len(x.msg)); ok {
				d.exchanges[i] = nil
				r.handOff(held, x)
				continue
			}
			g.Forgo(&x.Call, &x.Answer)
		}
		r.line.Answer(t, d.codec.Encode(&x.Answer, x.notes))
	}
	r.tickets, d.batch.Checks = r.tickets[:0], d.batch.Checks[:0]
}

// handOff lets a call that is held wait elsewhere.
func (r *Reader[Ticket]) handOff(held Ticket, x *exchange) {
	if x.Answer.Borrows() {
		r.borrow(held, x)
	} else {
		go r.wait(held, x)
	}
}

func (r *Reader[Ticket]) wait(held Ticket, x *exchange) {
	r.port.gate.Wait(&x.Call, &x.Answer)
	d := r.port.desks.Get().(*desk)
	r.answerHeld(held, x, d)
	r.port.desks.Put(d)
	runtime.Gosched() // so that others may add to the write
	r.line.Flush()
}

func (r *Reader[Ticket]) answerHeld(held Ticket, x *exchange, d *desk) {
	r.line.AnswerHeld(held, d.codec.Encode(&x.Answer, x.notes))
	r.port.exchanges.Put(x)
}
