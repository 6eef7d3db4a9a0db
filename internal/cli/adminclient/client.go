// Package adminclient is the operator's end of the admin API. It fails over between
// keepers, retries what is safe to retry, and is exact about what it does not know.
package adminclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/textfile"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// API is the admin API of one keeper.
type API = tollgatev1connect.AdminServiceClient

// Options say where the keepers are and who is calling.
type Options struct {
	Addresses []string // URLs, in order of preference
	Token     string
	CA        string        // a PEM file of authorities to trust besides the system's
	Timeout   time.Duration // how long a call is retried
}

// A Client talks to one keeper, and moves to the next when that one fails.
type Client struct {
	keepers []API
	at      atomic.Int32
	timeout time.Duration
	wrote   atomic.Bool
}

const (
	firstTry = 3 * time.Second // a little over the longest Enforce
	pause    = 200 * time.Millisecond
)

// New returns a client. It connects when first used.
func New(o Options) (*Client, error) {
	transport, err := newTransport(o.CA)
	if err != nil {
		return nil, err
	}
	h := &http.Client{Transport: bearer{o.Token, transport}}
	c := &Client{timeout: o.Timeout}
	for _, address := range o.Addresses {
		if !strings.HasPrefix(address, "http://") && !strings.HasPrefix(address, "https://") {
			return nil, fmt.Errorf("%q is not a keeper's admin address: begin it with https:// or http://", address)
		}
		c.keepers = append(c.keepers, tollgatev1connect.NewAdminServiceClient(h, address))
	}
	if len(c.keepers) == 0 {
		return nil, errors.New("no keeper's address was given")
	}
	return c, nil
}

func newTransport(ca string) (*http.Transport, error) {
	t := &http.Transport{
		Protocols:   new(http.Protocols),
		DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		HTTP2:       &http.HTTP2Config{SendPingTimeout: firstTry, PingTimeout: firstTry},
	}
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	if ca == "" {
		return t, nil
	}
	pem, err := textfile.ReadFile(ca)
	if err != nil {
		return nil, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil || !roots.AppendCertsFromPEM(pem) {
		return nil, errors.Join(fmt.Errorf("cannot trust %s: it should hold PEM certificates", ca), err)
	}
	refuseRevoked, err := pki.RefuseRevoked(pem)
	if err != nil {
		return nil, fmt.Errorf("cannot trust %s: %w", ca, err)
	}
	t.TLSClientConfig = &tls.Config{RootCAs: roots, VerifyConnection: refuseRevoked, NextProtos: append([]string{"h2"}, pki.OperatorKnocks(pem)...)}
	return t, nil
}

type bearer struct {
	token string
	next  http.RoundTripper
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	if version, _ := r.Context().Value(minVersionKey{}).(uint64); version != 0 {
		r.Header.Set("Tollgate-Min-Version", fmt.Sprint(version))
	}
	if body := r.Body; body != nil && r.GetBody == nil {
		// While the transport waits for a stream's next message, it does not notice that the context has ended.
		context.AfterFunc(r.Context(), func() { body.Close() })
	}
	return b.next.RoundTrip(r)
}

// Wrote reports whether any Write has been saved, or any Import has finished.
func (c *Client) Wrote() bool { return c != nil && c.wrote.Load() }

// Keeper returns the keeper in use, for a call that must not be retried.
func (c *Client) Keeper() API { return c.keepers[c.at.Load()] }

// FindCurrent turns to a keeper that a majority answers. Any read of the policy shows that, but WhoAmI does not.
func (c *Client) FindCurrent(ctx context.Context) error {
	_, err := c.Version(ctx)
	return err
}

// Version returns a version that has every acknowledged change, and that no later read precedes.
func (c *Client) Version(ctx context.Context) (uint64, error) {
	answer, err := Call(ctx, c, API.ListPlans, &tollgatev1.ListPlansRequest{PageSize: 1})
	return answer.GetVersion(), err
}

// A Method is a unary method of the API, such as API.Status.
type Method[Request, Response any] = func(API, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// Call makes a call that is safe to repeat, until it is answered or timeout runs out.
func Call[Request, Response any](ctx context.Context, c *Client, method Method[Request, Response], request *Request) (*Response, error) {
	if err := checkText(request); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	var last error
	for slow, absent := 0, 0; ; {
		at := c.at.Load()
		try, cancel := clock.WithTimeoutAwake(ctx, firstTryOf(request)<<(slow/len(c.keepers))) // longer once all have been slow
		response, err := method(c.keepers[at], try, connect.NewRequest(request))
		if try.Err() != nil {
			slow++
		}
		cancel()
		if err == nil {
			return response.Msg, nil
		} else if !passing(err) {
			return nil, err
		}
		if last == nil || ctx.Err() == nil {
			last = err // our own deadline says less than the keeper did
		}
		if unsent(err) {
			absent++
		}
		if c.areAbsent(absent) && unsent(err) || !c.moveOn(ctx, at) {
			return nil, last
		}
	}
}

// areAbsent reports whether so many tries have reached no keeper that a wrong address is more likely than a restart.
func (c *Client) areAbsent(unsentTries int) bool { return unsentTries >= 5*len(c.keepers) }

// firstTryOf returns how long a keeper is given to answer a request, before the next is tried.
func firstTryOf(request any) time.Duration {
	if _, severalCommits := request.(*tollgatev1.ReopenLimitsRequest); severalCommits {
		return 3 * firstTry
	}
	return firstTry
}

// Status prefers the view of a keeper that is current. One that is cut off sees all the others as down.
func (c *Client) Status(ctx context.Context) (*tollgatev1.StatusResponse, error) {
	first, err := Call(ctx, c, API.Status, &tollgatev1.StatusRequest{})
	if err != nil || first.Current {
		return first, err
	}
	ctx, cancel := context.WithTimeout(ctx, firstTry)
	defer cancel()
	views := make(chan *tollgatev1.StatusResponse, len(c.keepers))
	for _, keeper := range c.keepers {
		go func() {
			view := first
			if answer, err := keeper.Status(ctx, connect.NewRequest(&tollgatev1.StatusRequest{})); err == nil {
				view = answer.Msg
			}
			views <- view
		}()
	}
	for range c.keepers {
		if view := <-views; view.Current {
			return view, nil
		}
	}
	return first, nil
}

// moveOn turns from a keeper that failed to the next, after a pause, unless ctx ends.
func (c *Client) moveOn(ctx context.Context, failed int32) bool {
	c.at.CompareAndSwap(failed, (failed+1)%int32(len(c.keepers)))
	return clock.Sleep(ctx, pause)
}

// passing reports whether another try might fare better.
func passing(err error) bool {
	return !refusal(err) || connect.CodeOf(err) == connect.CodeResourceExhausted
}

// refusal reports whether a keeper itself said no, in which case nothing changed.
func refusal(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded && code != connect.CodeCanceled
}

// unsent reports whether a request failed before it could leave.
func unsent(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return ok && op.Op == "dial" || untrusted
}
