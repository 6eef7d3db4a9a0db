package forward

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/policy"
)

var errCredentials = errors.New(`the body must be JSON such as [{"authorization": "Bearer KEY"}]`)

// A credential is that of a call which was allowed, and is still open.
type credential struct {
	Authorization string `json:"authorization"`
	Session       string `json:"session"`
	MinVersion    uint64 `json:"min_version,string"`
}

// verifyCredentials answers a list of credentials with a list of reasons.
func (h *handler) verifyCredentials(r *http1.Request, w *http1.Response) (wait func()) {
	var credentials []credential
	if json.Unmarshal(r.Body, &credentials) != nil || len(credentials) == 0 {
		h.refuse(w, policy.BadRequest, errCredentials)
		return nil
	}
	return func() {
		v := verification{change: gate.SessionChange{OnlyVerify: true}, done: make(chan struct{}, 1)}
		var reasons []string
		for _, c := range credentials {
			reason := v.run(h.gate, c)
			if reason == policy.Stale {
				h.write(w, &v.change.Answer)
				return
			}
			reasons = append(reasons, cmp.Or(reason.String(), "allowed"))
		}
		body, _ := json.Marshal(reasons) // strings always encode
		w.Status(http.StatusOK)
		w.End("application/json", body)
	}
}

// A verification is the working space for one credential at a time.
type verification struct {
	change gate.SessionChange
	done   chan struct{}
}

func (v *verification) run(g *gate.Gate, c credential) policy.Reason {
	call := gate.Call{MaxWait: -1}
	call.Key, call.Session, call.MinVersion = apikey.InAuthorization([]byte(c.Authorization), new([]byte)), []byte(c.Session), c.MinVersion
	if g.ChangeSession(&call, &v.change, v) {
		<-v.done
	}
	return v.change.Answer.Reason
}

func (v *verification) ReceiveSessions([]*gate.SessionChange) { v.done <- struct{}{} }
