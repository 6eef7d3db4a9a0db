package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A gate that is cut off vouches for the key until its lease ends, and is then silent for a while. In the control it hears of the revocation.
func TestNoBytePassesTwoSecondsAfterARevocation(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, cutOff bool) {
		if cutOff && knownbug.Shows(t, "open-calls-at-a-middleware", `a byte passed 2\.\d+s after the revocation`) {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			const promised = 2 * time.Second
			revoked := time.Now().Add(100 * time.Millisecond)
			client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer {
				switch since := time.Since(revoked); {
				case since >= 0 && !cutOff:
					return batch.Answer{Reason: batch.KeyRevoked}
				case since < promised:
					return batch.Answer{Reason: batch.Allowed}
				}
				time.Sleep(time.Until(revoked.Add(2 * promised)))
				return batch.Answer{Reason: batch.Stale}
			})}}
			var last time.Duration
			defer func() {
				if cut := recover() == http.ErrAbortHandler; !cut {
					t.Error("the stream was never cut")
				} else if last > promised {
					t.Errorf("a byte passed %v after the revocation", last)
				}
			}()
			client.serveWatched(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				for ; time.Since(revoked) < time.Minute; time.Sleep(70 * time.Millisecond) {
					if _, err := io.WriteString(w, "event"); err != nil {
						return
					}
					last = time.Since(revoked)
				}
			}), httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil), &Call{Key: "key"}, 0)
		})
	})
}
