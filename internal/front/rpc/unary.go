package rpc

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errNotOne = status.Error(codes.InvalidArgument, "the method takes one message")

// Unary is a method with one request and one response. Each is answered on a goroutine of its own,
// which should take little more memory than the request does. For shed, see Method.
func Unary(respond func(request []byte) ([]byte, error), shed func() ([]byte, error)) Method {
	return Method{Open: func(c *Call) (Handler, error) { return &unary{call: c, respond: respond}, nil }, Shed: shed}
}

type unary struct {
	call    *Call
	respond func([]byte) ([]byte, error)
	request []byte // nil until it has come
	err     error
}

func (u *unary) Message(msg []byte, _ bool) {
	if u.request != nil {
		u.err = errNotOne
	} else if u.err = cmp.Or(u.err, u.call.Hold(len(msg))); u.err == nil {
		u.request = append([]byte{}, msg...)
	}
}

func (u *unary) Finish(err error) {
	if err = cmp.Or(err, u.err); err != nil || u.request == nil {
		u.call.refuse(cmp.Or(err, errNotOne))
		return
	}
	go func() {
		u.call.answer(u.respond(u.request))
		u.call.FlushSoon()
	}()
}

// answer ends a call with one message, or with an error.
func (c *Call) answer(response []byte, err error) {
	if err == nil {
		c.Send(response)
	}
	c.End(err)
}

// refuse ends a call that has been sent nothing.
func (c *Call) refuse(err error) {
	if c.method.Shed != nil && (err == errFull || err == errCrowded && c.mayShed()) {
		c.answer(c.method.Shed())
	} else {
		c.End(err)
	}
}

// mayShed bounds what calls without a place can hold: an answer must leave at once, or wait among few.
func (c *Call) mayShed() bool {
	const few, answerSize = 64, 1 << 10
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	return len(c.conn.calls) <= few || min(c.window, c.conn.window) >= answerSize
}
