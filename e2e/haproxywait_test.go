package e2e

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestHAProxyGivesAllGatesOneWaitBetweenThem(t *testing.T) {
	if knownbug.Shows(t, "TG2", "gates were given") {
		return
	}
	eachOf(t, "haproxy", func(w world, s shipped) {
		var given atomic.Int64
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			ms, err := strconv.ParseInt(r.Header.Get("Tollgate-Max-Wait"), 10, 64)
			if err != nil {
				allowAll(rw, r)
				return
			}
			given.Add(ms)
			time.Sleep(time.Duration(ms) * time.Millisecond)
			rw.Header().Set("Tollgate-Reason", "version_ahead")
			rw.WriteHeader(http.StatusServiceUnavailable)
		}, readsTheBody)
		p.open().say("GET /", "Authorization: Bearer key\r\nTollgate-Min-Version: 99\r\nTollgate-Max-Wait: 200\r\n\r\n").hear()
		if given.Load() > 200 {
			w.Errorf("gates were given %d ms of a wait of 200", given.Load())
		}
	})
}
