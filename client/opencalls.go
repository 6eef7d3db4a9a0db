package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/api/batch"
)

const (
	verifyEvery = 500 * time.Millisecond
	// To verify spends nothing, so a silent gate need not be given up before the next is asked.
	askNextAfter = 100 * time.Millisecond
	// longestDoubt is how long a call goes on while no gate vouches for it, so that a gate's restart ends no stream.
	longestDoubt = 5 * time.Second
)

// ErrWithdrawn is the cause with which Middleware cancels the context of a call whose credential has stopped working.
var ErrWithdrawn = errors.New("tollgate: the call's key or session no longer works, or no gate can say that it does")

// Guard calls end, in a goroutine of its own, once the key or the session of a call that Middleware allowed stops working.
// Give it the request's context. It outlasts the handler, so it suits a WebSocket. Call release when that has closed.
//
//	release := client.Guard(r.Context(), func() { conn.Close() })
//	defer release()
func Guard(ctx context.Context, end func()) (release func()) {
	end = sync.OnceFunc(end)
	var stops []func()
	for _, c := range credentialsOf(ctx) {
		stops = append(stops, c.watch(end))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// A credential is what a call was allowed by.
type credential struct {
	client         *Client
	key, session   string
	version        uint64 // that allowed the call
	outlastsExpiry bool
}

// credentialsKey names in a context the credential of each middleware on a call's way.
type credentialsKey struct{}

func credentialsOf(ctx context.Context) []credential {
	all, _ := ctx.Value(credentialsKey{}).([]credential)
	return all
}

func (c credential) addTo(ctx context.Context) context.Context {
	return context.WithValue(ctx, credentialsKey{}, append(slices.Clip(credentialsOf(ctx)), c))
}

// forDownload returns the credential for an answer with a length. That must be able to end though it takes longer than
// a JWT or a session lives. Gates forget a session that has expired, and then cannot tell it from one that was ended.
func (c credential) forDownload() credential {
	c.session, c.outlastsExpiry = "", true
	return c
}

// A standing is what gates say of a credential.
type standing int

const (
	good standing = iota
	doubted
	withdrawn
)

// watch calls end once the credential stops working, unless stop comes first.
func (c credential) watch(end func()) (stop func()) {
	watching, cancel := context.WithCancel(context.Background())
	vouched := time.Now()
	timer := time.AfterFunc(verifyEvery, func() {
		for {
			s := c.ask()
			if s == good {
				vouched = time.Now()
			} else if (s == withdrawn || time.Since(vouched) > longestDoubt) && watching.Err() == nil {
				end()
				return
			}
			if !sleep(watching, verifyEvery) {
				return
			}
		}
	})
	return func() { timer.Stop(); cancel() }
}

// ask returns the first word of any gate.
func (c credential) ask() standing {
	said, waiting := make(chan standing, len(c.client.gates)+len(c.client.backups)), 0
	await := func(patience <-chan time.Time) standing {
		for ; waiting > 0; waiting-- {
			select {
			case s := <-said:
				if s != doubted {
					return s
				}
			case <-patience:
				return doubted
			}
		}
		return doubted
	}
	for g := range c.client.inOrder() {
		waiting++
		go func() { said <- c.askOne(g) }()
		if s := await(time.After(askNextAfter)); s != doubted {
			return s
		}
	}
	return await(nil)
}

func (c credential) askOne(g *gate) standing {
	call := &batch.Call{Action: batch.Verify, Key: []byte(c.key), Session: []byte(c.session), MaxWait: -1}
	switch a, err := g.check(context.Background(), call, 0, c.version); {
	case err != nil || a.Reason.Decision() == "retry":
		return doubted
	case a.Allowed(), a.Reason == batch.KeyExpired && c.outlastsExpiry:
		return good
	default:
		return withdrawn
	}
}
