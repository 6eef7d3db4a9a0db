package rpc

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Two bytes of protobuf can decode to a hundred. What a request has beyond the usual is held at that rate.
const (
	usualRequest = 4 << 10
	swelling     = 50
)

var errNotOne = status.Error(codes.InvalidArgument, "the method takes one well-formed message")

// Unary is a method with one request and one response. Each is answered on a goroutine of its own.
func Unary[R any, Request interface {
	*R
	proto.Message
}, Response proto.Message](answer func(Request) Response) Method {
	respond := func(msg []byte) ([]byte, error) {
		request := Request(new(R))
		if proto.Unmarshal(msg, request) != nil {
			return nil, errNotOne
		}
		return proto.Marshal(answer(request))
	}
	return Method{Open: func(c *Call) (Handler, error) { return &unary{call: c, respond: respond}, nil }}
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
	} else if u.err = cmp.Or(u.err, u.call.Hold(len(msg)+swelling*max(len(msg)-usualRequest, 0))); u.err == nil {
		u.request = append([]byte{}, msg...)
	}
}

func (u *unary) Finish(err error) {
	if err = cmp.Or(err, u.err); err != nil || u.request == nil {
		u.call.End(cmp.Or(err, errNotOne))
		return
	}
	go func() {
		response, err := u.respond(u.request)
		if err == nil {
			u.call.Send(response)
		}
		u.call.End(err)
		u.call.FlushSoon()
	}()
}
