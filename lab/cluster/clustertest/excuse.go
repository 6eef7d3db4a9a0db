package clustertest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/host"
)

// unitsWait is how long a call may wait for units from its own region.
const unitsWait = 100 * time.Millisecond

// A Refusal is an answer of 503, which says only to retry and so is never a wrong answer.
type Refusal struct {
	Reason     string // its Tollgate-Reason
	Sent, Came time.Time
}

// forcedBy reports whether no gate could have decided the call on a machine with these stalls.
func (r Refusal) forcedBy(stalls host.Stalls) bool {
	during := stalls.Within(host.Span{From: r.Sent.UnixNano(), To: r.Came.UnixNano()})
	switch r.Reason {
	case "stale":
		return stalls.CostALease(r.Came)
	case "quota_unavailable":
		return during >= unitsWait
	case "version_ahead", "session_ahead":
		return during >= host.LeaseSlack // the longest wait that a call may ask for is about a lease
	}
	return false
}

// Forced returns a function that says whether a stall of the machine, up to now, forced a refusal. A test that demands
// a decision may excuse such a refusal and no other answer, and must then call Excuse.
func Forced(t testing.TB) func(Refusal) bool {
	t.Helper()
	stalls := sync.OnceValue(func() host.Stalls {
		stalls, err := witness.ask()
		if err != nil {
			t.Errorf("ask the witness of stalls: %v", err)
		}
		return stalls
	})
	return func(r Refusal) bool { return r.forcedBy(stalls()) }
}

// Excuse notes what a fault of the machine made a test leave unjudged. The summary of `make test` counts these lines.
func Excuse(t testing.TB, format string, args ...any) {
	t.Helper()
	t.Logf("EXCUSED: "+format, args...)
}

// witness runs from this process's first cluster until this process ends, which closes its input.
var witness witnessProcess

type witnessProcess struct {
	mu        sync.Mutex // guards the rest
	questions io.Writer  // nil until it has started
	answers   *json.Decoder
	process   *os.Process
}

func (w *witnessProcess) start() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.questions != nil {
		return nil
	}
	dir, err := compile(false, "./lab/host/witness")
	if err != nil {
		return err
	}
	cmd := exec.Command(filepath.Join(dir, "witness"))
	in, err1 := cmd.StdinPipe()
	out, err2 := cmd.StdoutPipe()
	if err := errors.Join(err1, err2, cmd.Start()); err != nil {
		return err
	}
	w.questions, w.answers, w.process = in, json.NewDecoder(out), cmd.Process
	return nil
}

func (w *witnessProcess) ask() (stalls host.Stalls, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.questions == nil {
		return nil, nil
	}
	if _, err := fmt.Fprintln(w.questions); err != nil {
		return nil, err
	}
	err = w.answers.Decode(&stalls)
	return stalls, err
}
