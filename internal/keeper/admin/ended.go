package admin

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file closes the connections of a token that has been revoked or has expired. A connection relies on the token of its
// latest request, and on that of each request that is still running. So one that a portal shares among tenants outlives their old tokens.

const (
	checkTokensEvery = 250 * time.Millisecond
	// endedGrace lets requests that are under way be told why they fail, and a token that revokes itself hear that it has.
	// With checkTokensEvery and the time for a revocation to reach this keeper, it is under 2 s.
	endedGrace = time.Second
)

// A mortal is a token that can end: a named one, or an ID token.
type mortal struct {
	hash  string
	ended func() bool // it is known to be revoked or expired
}

type tokenInUse struct {
	ended    func() bool
	reliance map[*connection]int // listener.mu guards it
	doomed   atomic.Bool         // its connections are about to be closed
}

// rely notes that a connection relies on a token, until release is called. l.mu must be held for both.
func (l *listener) rely(c *connection, token *mortal) (release func()) {
	t := l.tokens[token.hash]
	if t == nil {
		t = &tokenInUse{ended: token.ended, reliance: map[*connection]int{}}
		l.tokens[token.hash] = t
	}
	t.reliance[c]++
	return func() {
		t.reliance[c]--
		if t.reliance[c] == 0 {
			delete(t.reliance, c)
		}
		if len(t.reliance) == 0 {
			delete(l.tokens, token.hash)
		}
	}
}

// closeEnded works until ctx ends.
func (l *listener) closeEnded(ctx context.Context) {
	for clock.AwaitBeat(ctx, checkTokensEvery) {
		l.mu.Lock()
		tokens := slices.Collect(maps.Values(l.tokens))
		l.mu.Unlock() // the rest reads the store
		for _, t := range tokens {
			if !t.doomed.Load() && t.ended() {
				t.doomed.Store(true)
				time.AfterFunc(endedGrace, func() { l.closeAllOf(t) })
			}
		}
	}
}

func (l *listener) closeAllOf(t *tokenInUse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range t.reliance {
		c.socket.Close()
	}
	t.doomed.Store(false)
}
