package proxy

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/tollgate/tollgate/internal/wire/handshake"
)

type leaveKey struct{}

// LimitStrangers has the server of a proxy keep only so many connections on which no key has been allowed, and close the oldest.
// Such a connection can hold a megabyte of parsed headers for as long as it likes, by sending no body or reading no answer.
func LimitStrangers(s *http.Server) {
	var strangers handshake.Limiter
	var leaves sync.Map // of each connection to the function that takes it out of strangers
	s.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		leave := sync.OnceFunc(strangers.Enter(c))
		leaves.Store(c, leave)
		return context.WithValue(ctx, leaveKey{}, leave)
	}
	s.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			leave, _ := leaves.LoadAndDelete(c)
			leave.(func())()
		}
	}
}

// keepConnection notes that a request's connection is not a stranger's.
func keepConnection(r *http.Request) {
	if leave, ok := r.Context().Value(leaveKey{}).(func()); ok {
		leave()
	}
}
