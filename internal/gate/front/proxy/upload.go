package proxy

import (
	"bytes"
	"io"
	"regexp"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/tollgate/tollgate/api/reply"
)

// spaces are what servers may split a call's first line at. Some read it as Latin-1, and so do these patterns.
const (
	spaces     = `\t\v\f\r \x1c-\x1f\x85\xa0`
	methodWord = `[A-Za-z-]{1,20}`
)

var (
	methodAndPath = regexp.MustCompile(`^[\n` + spaces + `]*` + methodWord + `[` + spaces + `]+[^ \n/]*/`)
	// startOfACall matches what breaks off before it shows whether it is one.
	startOfACall = regexp.MustCompile(`^[\n` + spaces + `]*(` + methodWord + `([` + spaces + `]+[^ \n/]*[` + spaces + `]*H?T?T?P?)?)?$`)
)

// isLikeACall reports whether a server might take a body, or the start of one, for a call: it begins
// with what could be a method and a path, or it names the protocol. JSON, forms and most text do not.
//
// Only such a body is sent with "Connection: close". A server that is told to close may drop the rest
// of a body, cut a long answer short, or end an answer in a way that makes half of it look whole.
func isLikeACall(body []byte) bool {
	start := make([]byte, 0, 128)
	for _, b := range body[:min(len(body), 64)] {
		start = utf8.AppendRune(start, rune(b))
	}
	return methodAndPath.Match(start) || startOfACall.Match(start) || bytes.Contains(body, []byte("HTTP/"))
}

// An upload is a call's body on the stock path. It reads its start ahead, and knows whether it has been read to its end.
type upload struct {
	io.ReadCloser
	permit  *permit
	methods *reply.MethodFinder
	atEnd   func() // runs before over is set, and so before the connection can have another call
	over    atomic.Bool

	begun chan struct{} // if not nil, it is closed once start and err are set
	start []byte
	err   error
}

// mayBeACall must come before any Read. A body that does not begin at once may be anything.
func (u *upload) mayBeACall() bool {
	u.begun = make(chan struct{})
	go func() {
		defer close(u.begun)
		start := make([]byte, bufferedRead)
		n, err := u.ReadCloser.Read(start)
		u.start, u.err = start[:n], err
	}()
	select {
	case <-u.begun:
		empty := len(u.start) == 0 && u.err == io.EOF
		return !empty && isLikeACall(u.start)
	case <-time.After(startWithin):
		return true
	}
}

// startWithin allows for a round trip between a head and its body. A caller that holds its body back until the answer begins waits this long.
const startWithin = 250 * time.Millisecond

func (u *upload) Read(p []byte) (n int, err error) {
	if u.over.Load() {
		return 0, io.EOF
	}
	if u.begun != nil {
		<-u.begun
	}
	if len(u.start) == 0 && u.err == nil {
		n, err = u.ReadCloser.Read(p)
	} else {
		n = copy(p, u.start)
		if u.start = u.start[n:]; len(u.start) == 0 {
			err = u.err
		}
	}
	if u.methods.Read(p[:n], err != nil) {
		u.permit.widen(u.methods)
	}
	if refusal := u.permit.await(); refusal != nil {
		return 0, refusal
	}
	if err == io.EOF {
		u.permit.release()
		u.atEnd()
		u.over.Store(true)
	}
	return n, err
}
