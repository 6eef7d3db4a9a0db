package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestHungGatesHideNoRevocationFromAnOpenCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := func(*batch.Call) batch.Answer { <-t.Context().Done(); return batch.Answer{Reason: batch.Stale} }
		knows := func(*batch.Call) batch.Answer { return batch.Answer{Reason: batch.KeyRevoked} }
		open, began := openCall{client: &Client{gates: []*gate{scripted(t, hung), scripted(t, hung), scripted(t, knows)}}}, time.Now()
		if got := open.ask(); got != withdrawn || time.Since(began) != 2*askNextAfter {
			t.Errorf("got %v after %v", got, time.Since(began))
		}
	})
}

func TestWhatEndsALongAnswer(t *testing.T) {
	const never = time.Minute
	for name, c := range map[string]struct {
		says   batch.Reason
		length string
		lasts  time.Duration
	}{
		"a good key":             {batch.Allowed, "", never},
		"a gate of 0.2.0":        {batch.BadRequest, "", never},
		"a revocation":           {batch.KeyRevoked, "9", 2 * verifyEvery},
		"the end of a session":   {batch.SessionInvalid, "", 2 * verifyEvery},
		"a suspension":           {batch.TenantSuspended, "", 2 * verifyEvery},
		"expiry, for a stream":   {batch.KeyExpired, "", 2 * verifyEvery},
		"expiry, for a download": {batch.KeyExpired, "9", never},
		"a gate that is cut off": {batch.Stale, "", longestDoubt + verifyEvery},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
				if call.Action == batch.Verify {
					return batch.Answer{Reason: c.says}
				}
				return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme")}
			})}}
			r, began := httptest.NewRequest("GET", "/", nil), time.Now()
			r.Header.Set("Authorization", "Bearer key")
			defer func() {
				if aborted := recover() == http.ErrAbortHandler; time.Since(began) != c.lasts || aborted == (c.lasts == never) {
					t.Errorf("%s: it lasted %v, want %v; aborted: %v", name, time.Since(began), c.lasts, aborted)
				}
			}()
			client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Length", c.length)
				io.WriteString(w, "event")
				select {
				case <-time.After(never):
				case <-r.Context().Done():
					if _, err := io.WriteString(w, "more"); err == nil || !errors.Is(context.Cause(r.Context()), errWithdrawn) {
						t.Errorf("%s: a later write got %v, and the context %v", name, err, context.Cause(r.Context()))
					}
				}
			}), nil).ServeHTTP(httptest.NewRecorder(), r)
		})
	}
}

// A gate forgets a session soon after its expiry, and then cannot tell it from one that was ended.
func TestOnlyADownloadOutlastsItsSession(t *testing.T) {
	for length, wantCut := range map[string]bool{"9": false, "": true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			client := &Client{gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
				switch {
				case len(call.Session) == 0:
					return batch.Answer{Reason: batch.Allowed}
				case time.Since(began) > time.Second:
					return batch.Answer{Reason: batch.SessionInvalid}
				}
				return batch.Answer{Reason: batch.KeyExpired}
			})}}
			defer func() {
				if cut := recover() != nil; cut != wantCut {
					t.Errorf("with the length %q, cut: %v", length, cut)
				}
			}()
			client.serveWatched(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(5 * time.Second)
				w.Header().Set("Content-Length", length)
				io.WriteString(w, "half")
				time.Sleep(time.Minute)
			}), httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil), &Call{Key: "key", Session: "session"}, 0)
		})
	}
}

func TestNothingPassesWhileNoGateVouches(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		for _, then := range []batch.Reason{batch.Allowed, batch.KeyRevoked} {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				lost, back := began.Add(time.Second), began.Add(4*time.Second)
				client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer {
					if time.Now().Before(lost) {
						return batch.Answer{Reason: batch.Allowed}
					}
					if hangs {
						time.Sleep(time.Until(back))
					}
					if time.Now().Before(back) {
						return batch.Answer{Reason: batch.Stale}
					}
					return batch.Answer{Reason: then}
				})}}
				defer func() {
					if cut := recover() == http.ErrAbortHandler; cut != (then == batch.KeyRevoked) {
						t.Errorf("after %q, cut: %v", then, cut)
					}
				}()
				client.serveWatched(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					io.WriteString(w, "event")
					time.Sleep(2 * time.Second)
					var both sync.WaitGroup
					for _, carry := range []func([]byte) (int, error){w.Write, r.Body.Read} {
						both.Go(func() {
							if _, err := carry([]byte("x")); time.Now().Before(back) || (err == nil) != (then == batch.Allowed) {
								t.Errorf("with a gate that hangs (%v) and then says %q, a byte got %v after %v", hangs, then, err, time.Since(began))
							}
						})
					}
					both.Wait()
				}), httptest.NewRecorder(), httptest.NewRequest("PUT", "/", lateReader{began.Add(2 * time.Second), strings.NewReader("body")}), &Call{Key: "key"}, 0)
			})
		}
	}
}

const refusedFrom, uploadBytes = 2 * time.Second, 60 << 10

// A slowUpload is a short body whose handler reads some at once, and the rest long after gates have begun to refuse its key.
type slowUpload struct {
	reason     batch.Reason
	endsAfter  time.Duration
	readAtOnce int
	hasLength  bool
}

// arrivesWhole also fails the test unless the handler gets an error exactly when it lacks a part.
func (u slowUpload) arrivesWhole(t *testing.T) (isWhole bool) {
	synctest.Test(t, func(t *testing.T) {
		body, began := strings.Repeat("x", uploadBytes), time.Now()
		client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer {
			if time.Since(began) < refusedFrom {
				return batch.Answer{Reason: batch.Allowed}
			}
			return batch.Answer{Reason: u.reason}
		})}}
		r := httptest.NewRequest("PUT", "/", io.MultiReader(strings.NewReader(body[1:]), lateReader{began.Add(u.endsAfter), strings.NewReader("x")}))
		if u.hasLength {
			r.ContentLength = uploadBytes
		}
		client.serveWatched(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			start := make([]byte, u.readAtOnce)
			io.ReadFull(r.Body, start)
			time.Sleep(2 * refusedFrom)
			rest, err := io.ReadAll(r.Body)
			if isWhole = string(start)+string(rest) == body; isWhole != (err == nil) {
				t.Errorf("%+v: %d more bytes came, and %v", u, len(rest), err)
			}
		}), httptest.NewRecorder(), r, &Call{Key: "key"}, 0)
	})
	return isWhole
}

func TestABodyIsJudgedByWhenItCame(t *testing.T) {
	for _, reason := range []batch.Reason{batch.KeyExpired, batch.KeyRevoked} {
		for _, endsAfter := range []time.Duration{0, refusedFrom / 2, refusedFrom + time.Second} {
			for _, readAtOnce := range []int{0, 1, uploadBytes - 1} {
				for _, hasLength := range []bool{false, true} {
					u, cameInTime := slowUpload{reason, endsAfter, readAtOnce, hasLength}, endsAfter < refusedFrom
					mayBeWithheld := cameInTime && !hasLength && readAtOnce > 0 // see the next test
					if isWhole := u.arrivesWhole(t); isWhole != cameInTime && !mayBeWithheld {
						t.Errorf("%+v: the handler got it whole: %v", u, isWhole)
					}
				}
			}
		}
	}
}

func TestABegunStreamThatHadComeIsNotWithheld(t *testing.T) {
	if knownbug.Shows(t, "TQ5", "the body was withheld") {
		return
	}
	if !(slowUpload{reason: batch.KeyExpired, readAtOnce: 1}).arrivesWhole(t) {
		t.Error("the body was withheld")
	}
}

// Such a read would meet the deadline that the handler had set for its own last one.
func TestAStreamThatItsHandlerHasBegunIsNotReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer { return batch.Answer{Reason: batch.Allowed} })}}
		rest := strings.NewReader("second")
		client.serveWatched(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			io.ReadFull(r.Body, make([]byte, len("first")))
			time.Sleep(2 * time.Second)
		}), httptest.NewRecorder(), httptest.NewRequest("PUT", "/", io.MultiReader(strings.NewReader("first"), rest)), &Call{Key: "key"}, 0)
		if rest.Len() == 0 {
			t.Error("it was read ahead")
		}
	})
}

func TestALateHijackFindsTheBody(t *testing.T) {
	if knownbug.Shows(t, "UB3", "the body is gone") {
		return
	}
	client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer { return batch.Answer{Reason: batch.Allowed} })}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &notedBody{ReadCloser: r.Body}
		r.Body = body
		client.serveWatched(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for range 3000 { // by steps, since one long sleep could end in the same stall as the middleware's timer
				if !body.wasRead.Load() {
					time.Sleep(10 * time.Millisecond)
				}
			}
			conn, buffered, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Second))
			if _, err := io.ReadFull(buffered, make([]byte, len("hello"))); err != nil {
				t.Errorf("the body is gone: %v", err)
			}
		}), w, r, &Call{Key: "key"}, 0)
	}))
	defer server.Close()
	http.Post(server.URL, "text/plain", strings.NewReader("hello"))
}

type notedBody struct {
	io.ReadCloser
	wasRead atomic.Bool
}

func (b *notedBody) Read(p []byte) (int, error) {
	defer b.wasRead.Store(true)
	return b.ReadCloser.Read(p)
}

type lateReader struct {
	at time.Time
	io.Reader
}

func (r lateReader) Read(p []byte) (int, error) {
	time.Sleep(time.Until(r.at))
	return r.Reader.Read(p)
}

func TestALongBodyThatHadComeIsNotWithheld(t *testing.T) {
	if knownbug.Shows(t, "TQ5", "the body was withheld") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer { return batch.Answer{Reason: batch.KeyExpired} })}}
		client.serveWatched(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Second)
			if _, err := io.ReadAll(r.Body); err != nil {
				t.Errorf("the body was withheld: %v", err)
			}
		}), httptest.NewRecorder(), httptest.NewRequest("PUT", "/", strings.NewReader(strings.Repeat("x", 2*aheadBytes))), &Call{Key: "key"}, 0)
	})
}

func TestAnIdleCallIsNotVerifiedWhileNothingChanges(t *testing.T) {
	if knownbug.Shows(t, "TQ6", "was sent to a gate") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const calls = 20
		var sent atomic.Int64
		client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer {
			sent.Add(1)
			return batch.Answer{Reason: batch.Allowed, Version: 1}
		})}}
		idles := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(10 * time.Second) })
		var all sync.WaitGroup
		for i := range calls {
			time.Sleep(time.Millisecond) // a scripted gate takes one call at a time
			all.Go(func() {
				client.serveWatched(idles, httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil), &Call{Key: strconv.Itoa(i)}, 1)
			})
		}
		if all.Wait(); sent.Load() > 5*calls {
			t.Errorf("in 10 s each credential was sent to a gate %d times", sent.Load()/calls)
		}
	})
}
