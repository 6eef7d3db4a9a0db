package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tollgate/tollgate/api/reply"
)

// A body of up to shortForm bytes that comes within formWithin is read before the check, so that one check covers the method that it names.
const (
	shortForm  = 16 << 10
	formWithin = 250 * time.Millisecond
)

var errOtherMethod = errors.New("tollgate: the call is not allowed for the _method in its body")

// A form is the body of a POST, which a handler may take for another method. Its methods accept nil.
type form struct {
	io.Closer
	methods *reply.MethodFinder
	isRead  bool // to its end, before the check
	named   bool // it has named a method
	allows  func() bool
	refused bool

	ready chan struct{} // closed once rest is set
	rest  io.Reader
}

// watchForm replaces the request's body, if that could name a method.
func watchForm(r *http.Request) *form {
	methods, body := reply.FindMethods(r.Method, r.Header.Values("Content-Type")...), r.Body
	if methods == nil || body == nil || r.ContentLength == 0 {
		return nil
	}
	f := &form{Closer: body, methods: methods, ready: make(chan struct{}), rest: body}
	f.named = methods.ReadFields(r.PostForm) // which a handler further out may have taken from the body, multipart or not
	r.Body = f
	if r.ContentLength < 0 || r.ContentLength > shortForm || r.Header.Get("Expect") != "" {
		close(f.ready)
		return f
	}
	var start []byte
	go func() {
		defer close(f.ready)
		var err error
		start, err = io.ReadAll(io.LimitReader(body, shortForm+1))
		if f.rest = io.MultiReader(bytes.NewReader(start), body); err != nil {
			f.rest = io.MultiReader(bytes.NewReader(start), failedReader{err})
		}
	}()
	select {
	case <-f.ready:
		f.isRead, f.named = true, methods.Read(start, true) || f.named
	case <-time.After(formWithin):
	}
	return f
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

// amend adds the methods that the body has named so far.
func (f *form) amend(call Call) Call {
	if f != nil && f.named {
		call.URI = f.methods.AddTo(call.URI)
	}
	return call
}

// checkLaterMethods has the call checked, and so charged, again if the rest of its body names a method.
func (f *form) checkLaterMethods(ctx context.Context, c *Client, call Call) {
	if f != nil {
		f.allows = func() bool {
			a, err := c.Check(ctx, f.amend(call))
			return err == nil && a.Allowed()
		}
	}
}

func (f *form) Read(p []byte) (int, error) {
	<-f.ready
	n, err := f.rest.Read(p)
	if !f.isRead && !f.refused && f.methods.Read(p[:n], err != nil) {
		f.named = true
		f.refused = f.allows != nil && !f.allows() // before the check, it is describe that reads
	}
	if f.refused {
		return 0, errOtherMethod
	}
	return n, err
}
