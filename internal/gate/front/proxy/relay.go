package proxy

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/sys/socket"
)

const maxAnswersHead = 10 << 20 // with any interim answers, as in net/http

var largeChunks = sync.Pool{New: func() any { return new(message) }}

var (
	errMissed = errors.New("the upstream had closed the connection")
	errStatus = errors.New("the upstream's status is not one that this call can have")
)

// A relay answers one call on the fast path. Once the call has been sent, a watch may
// read over the views of it, so all that the answer depends on is here.
type relay struct {
	*exchange
	caller   *caller
	read     time.Time // when the call was whole
	unsent   int64     // of a body with a length
	headOnly bool      // the method is HEAD
	last     bool      // on its connection
	begun    bool      // the upstream's final head has been read, so a failure can only be told by hanging up
	muddled  bool      // the upstream may not agree where the call or its answer ends, so the link is not used again
}

// pass sends an allowed call to the upstream, and its answer to the caller. If it fails, the caller's connection is spoilt.
func (r *relay) pass() error {
	p := r.caller.server.Proxy
	r.bill = p.courier.Open(r.public.Ticket)
	defer r.bill.Send()
	saysClose := p.spell(r.exchange)
	r.muddled = saysClose || len(r.parsed.Body) > 0 && !p.sharesAfterBody(view(r.parsed.Method))
	r.answer.Own(&r.request.Call.Call) // for a permit
	defer p.watchLapse(r.exchange).Stop()
	err := errMissed
	if l := p.links.take(); l != nil {
		err = r.passOver(l)
	}
	if err == errMissed {
		var l *link
		if l, err = p.links.dial(); err == nil {
			err = r.passOver(l)
		}
	}
	if err == nil || err == errCallerLeft {
		return err
	}
	if p.complain(err); r.begun {
		return err
	}
	r.bill.Status = http.StatusBadGateway
	r.bill.Send()
	r.out.status(http.StatusBadGateway)
	r.tell()
	r.out.text("X-Content-Type-Options: nosniff\r\n")
	return r.conclude("text/plain; charset=utf-8", []byte(noAnswer+"\n"))
}

// passOver is pass over one link, which it then closes or puts back.
func (r *relay) passOver(l *link) error {
	links := r.caller.server.links
	if waited := time.Since(r.read) > patience; waited && socket.HungUp(r.caller.socket.Conn) { // for its decision, or for a dial
		l.socket.Close()
		return errCallerLeft
	}
	l.watch.begin(r.caller)
	// A call this short fits the socket's buffer, so it can all be written before an early answer is read.
	_, _ = l.Write(r.out) // the read will say, and may find an answer all the same
	_, err := l.in.Peek(1)
	silent := err != nil
	if !silent {
		err = r.answerFrom(l)
	}
	switch left := l.watch.end(); {
	case left:
		l.socket.Close()
		return errCallerLeft
	case silent:
		if l.missed(len(r.out), err) {
			err = errMissed
		}
		links.lose(l)
	case err != nil || r.response.Last || r.muddled:
		l.socket.Close()
	default:
		links.put(l)
	}
	return err
}

// answerFrom relays an answer that has begun to arrive.
func (r *relay) answerFrom(l *link) error {
	head := &r.response
	arrived, _ := l.in.Peek(l.in.Buffered())
	var stock *http.Response
	if n := head.Parse(arrived); n > 0 {
		_, _ = l.in.Discard(n) // it is there
	} else {
		var err error
		if stock, err = r.readStock(l); err != nil {
			return err
		}
	}
	r.begun, r.bill.Status = true, head.Status
	r.spellHead()
	noContent := head.Status == http.StatusNoContent || head.Status == http.StatusNotModified
	if head.Length >= 0 && !noContent {
		r.out.length(head.Length)
	}
	switch {
	case noContent || r.headOnly:
		// A careless upstream may yet send the body that it has spoken of.
		head.Last = head.Last || r.headOnly || head.Length != 0
		r.endHead()
		r.bill.Send()
		return r.flush()
	case head.Length >= 0:
		r.endHead()
		return r.copySized(l.in, head.Length)
	}
	return r.copyChunked(l, stock)
}

// readStock has net/http read a head that is not of the plainest kind, and passes on any interim answers before it.
func (r *relay) readStock(l *link) (*http.Response, error) {
	var asked *http.Request
	if r.headOnly {
		asked = &http.Request{Method: http.MethodHead}
	}
	l.watch.limit(maxAnswersHead)
	defer l.watch.limit(0)
	for {
		answer, err := http.ReadResponse(l.in, asked)
		if err != nil {
			return nil, err
		}
		if answer.StatusCode < http.StatusContinue || answer.StatusCode == http.StatusSwitchingProtocols {
			return nil, errStatus
		}
		if answer.StatusCode >= http.StatusOK {
			adopt(&r.response, answer)
			return answer, nil
		}
		r.muddled = r.muddled || omitsBody(answer)
		maps.DeleteFunc(answer.Header, func(name string, _ []string) bool { return isFraming(name) || reply.IsPrivate(name) })
		r.out.status(answer.StatusCode)
		if err := r.endWith(answer.Header); err != nil {
			return nil, err
		}
	}
}

// omitsBody reports whether an answer speaks of a body that it may not have.
func omitsBody(answer *http.Response) bool {
	speaksOfBody := answer.TransferEncoding != nil || strings.Trim(answer.Header.Get("Content-Length"), "0") != ""
	return speaksOfBody && answer.Body == http.NoBody
}

// adopt copies a head that net/http has read, but for the headers that its Connection names.
func adopt(head *http1.ResponseHead, answer *http.Response) {
	*head = http1.ResponseHead{Status: answer.StatusCode, Length: answer.ContentLength, Last: answer.Close || omitsBody(answer), Headers: head.Headers[:0]}
	for name, values := range answer.Header {
		if httpguts.ValidHeaderFieldName(name) && !httpguts.HeaderValuesContainsToken(answer.Header["Connection"], name) {
			for _, value := range values {
				head.Headers = append(head.Headers, http1.Header{Name: []byte(name), Value: []byte(value)})
			}
		}
	}
}

// spellHead writes the upstream's status and headers, with the gate's in place of any of the same name.
func (r *relay) spellHead() {
	head, dated := &r.response, false
	r.out.status(head.Status)
	r.gather()
	for _, h := range head.Headers {
		name := canonical(h.Name)
		dated = dated || name == "Date"
		if name == cost.Header {
			r.bill.AddCost(h.Value)
		}
		if replaced := slices.Contains(r.toldNames, name) && !reply.Accumulates(name); !replaced && !isFraming(name) && !reply.IsPrivate(name) {
			r.out.header(name, h.Value)
		}
	}
	if !dated {
		r.out.date()
	}
	r.out = append(r.out, r.told...)
}

// gather notes the gate's headers for the caller.
func (r *relay) gather() {
	r.told, r.toldNames = r.told[:0], r.toldNames[:0]
	r.writer.Headers(&r.public, r.answer.At.Wall/1e9, func(name string, value []byte) {
		if !reply.Identifies(name) {
			r.told.header(name, value)
			r.toldNames = append(r.toldNames, name)
		}
	})
}

func (r *relay) tell() {
	r.gather()
	r.out = append(r.out, r.told...)
}

func (r *relay) endHead() {
	if r.last = r.last || r.caller.server.stopping.Load(); r.last {
		r.out.text("Connection: close\r\n")
	}
	r.out.text("\r\n")
}

// conclude sends an answer of the gate's own, whose status and headers have been written.
func (r *relay) conclude(contentType string, body []byte) error {
	r.out.header("Content-Type", []byte(contentType))
	r.out.date()
	r.out.length(int64(len(body)))
	if r.endHead(); !r.headOnly {
		r.out = append(r.out, body...)
	}
	return r.flush()
}

// copySized sends the head with as much of the body as has come, and then the rest as it comes.
func (r *relay) copySized(in *bufio.Reader, left int64) error {
	arrived, _ := in.Peek(int(min(int64(in.Buffered()), left)))
	r.out, r.unsent = append(r.out, arrived...), left
	r.countOff(arrived)
	left = r.unsent
	_, _ = in.Discard(len(arrived)) // it is there
	if err := r.flush(); err != nil || left == 0 {
		return err
	}
	defer r.permit(download).release()
	n, err := r.caller.server.copier.copy(writerFunc(r.writePlain), io.LimitReader(in, left))
	if err == nil && n < left {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *relay) writePlain(data []byte) (int, error) {
	r.countOff(data)
	return len(data), r.caller.send(new(message(data)))
}

// countOff settles the call just before the last of its answer is sent, so that the caller's next call finds its place free.
func (r *relay) countOff(data []byte) {
	if r.unsent -= int64(len(data)); r.unsent == 0 {
		r.bill.Send()
	}
}

// copyChunked sends a body of no stated length, and its trailers. It holds nothing back while it waits for the upstream.
func (r *relay) copyChunked(l *link, answer *http.Response) error {
	r.out.text("Transfer-Encoding: chunked\r\n")
	if reply.TakeCost(answer.Trailer, r.bill.AddCost); len(answer.Trailer) > 0 { // only their names have come
		r.out.header("Trailer", []byte(strings.Join(slices.Sorted(maps.Keys(answer.Trailer)), ", ")))
	}
	r.endHead()
	l.watch.held = &r.out
	defer r.permit(stream).release()
	if _, err := r.caller.server.copier.copy(writerFunc(r.writeChunk), answer.Body); err != nil {
		_ = r.flush() // the connection ends either way, and with no last chunk
		return err
	}
	reply.TakeCost(answer.Trailer, r.bill.AddCost)
	r.bill.Send()
	r.out.text("0\r\n")
	return r.endWith(answer.Trailer)
}

// writeChunk keeps a large chunk out of r.out, which would stay that large for as long as the call lasts.
func (r *relay) writeChunk(data []byte) (int, error) {
	if len(data) <= smallPiece {
		r.out.chunk(data)
		return len(data), nil
	}
	large := largeChunks.Get().(*message)
	defer largeChunks.Put(large)
	*large, r.out = append(*large, r.out...), r.out[:0]
	large.chunk(data)
	return len(data), r.caller.send(large)
}

// endWith sends headers that net/http has read, and the empty line after them.
func (r *relay) endWith(h http.Header) error {
	_ = h.Write(&r.out) // into memory
	r.out.text("\r\n")
	return r.flush()
}

func (r *relay) permit(f flow) *permit {
	return r.caller.server.permit(r.caller.socket, r.exchange, f)
}

func (r *relay) flush() error { return r.caller.send(&r.out) }
