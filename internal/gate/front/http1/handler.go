package http1

import "github.com/tollgate/tollgate/internal/gate/front/backlog"

// A Handler answers requests that arrived together, each on a different connection, so that it can
// overlap their work. It must not block, and is called from several goroutines.
type Handler func([]*Exchange)

// An Exchange is a request and its response.
type Exchange struct {
	Request  Request
	Response Response
	// Backlog is the server's, and says which requests to refuse when it is past its capacity.
	Backlog *backlog.Backlog
	// Pipelined says that more of its connection has been read than this request.
	Pipelined bool
	// Wait is set by a handler that cannot answer at once, to a function that will, and that may
	// block. Later requests on the connection wait for it.
	Wait func()
	// Later is in place of Wait, for an answer that needs no goroutine of its own. It must not block. Once
	// the response is written, the handler calls done from any goroutine, and done does not block either.
	Later func(done func())
	// HandlerState is the handler's working space. It is left as it is for a later request, of any connection.
	HandlerState any
}

func (e *Exchange) waits() bool { return e.Wait != nil || e.Later != nil }

// Each is the handler that answers one request at a time.
func Each(answer func(*Request, *Response) (wait func())) Handler {
	return func(all []*Exchange) {
		for _, e := range all {
			e.Wait = answer(&e.Request, &e.Response)
		}
	}
}
