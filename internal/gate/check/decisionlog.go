package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate/otlp"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/sys/reload"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

const (
	logBacklog = 4096
	logPathMax = 512
)

// A decisionLog writes a sample of decisions to a file of JSON lines, to a collector, or to both. It drops and
// counts before it lets a slow disk slow a check.
type decisionLog struct {
	sample   float64
	file     *logFile       // or nil
	exporter *otlp.Exporter // or nil
	backlog  chan *decision
	dropped  atomic.Uint64

	flushing sync.Mutex // guards the rest, and is held while the backlog is emptied
	lines    bytes.Buffer
	failing  bool
}

// A decision is one line. It names the key and the session by id, and leaves out the query,
// where secrets often ride.
type decision struct {
	Time     time.Time `json:"time"`
	Decision string    `json:"decision"`
	Reason   string    `json:"reason,omitempty"`
	Version  uint64    `json:"version,omitempty,string"`
	Tenant   string    `json:"tenant,omitempty"`
	Key      string    `json:"key_id,omitempty"`
	Session  string    `json:"session_id,omitempty"`
	Method   string    `json:"method,omitempty"`
	Path     string    `json:"path,omitempty"`
	IP       string    `json:"ip,omitempty"`
	Rule     string    `json:"rule,omitempty"`
	ID       string    `json:"decision_id,omitempty"`
	Trace    string    `json:"trace_id,omitempty"`

	traceparent string
	began       time.Time // these two are set only for a span
	took        time.Duration
}

func openDecisionLog(cfg *config.DecisionLog, exporter *otlp.Exporter) (*decisionLog, error) {
	if cfg == nil {
		return nil, nil
	}
	l := &decisionLog{sample: cfg.Sample, backlog: make(chan *decision, logBacklog)}
	if cfg.OTLP {
		l.exporter = exporter
	}
	if cfg.Path != "" {
		l.file = &logFile{path: cfg.Path}
		if err := l.file.reopen(); err != nil {
			return nil, fmt.Errorf("decision_log: %w", err)
		}
	}
	return l, nil
}

func (l *decisionLog) offer(c *Call, a *Answer) {
	if rand.Float64() >= l.sample {
		return
	}
	if len(l.backlog) < logBacklog {
		select {
		case l.backlog <- describe(c, a):
			return
		default:
		}
	}
	l.dropped.Add(1)
}

func describe(c *Call, a *Answer) *decision {
	d := &decision{Time: time.Unix(0, a.At.Wall).UTC(), Decision: a.Reason.Decision(), Reason: a.Reason.String()}
	if c.Traceparent != nil {
		d.traceparent = string(c.Traceparent)
		d.Trace = d.traceparent[len("00-"):][:32]
	}
	if a.isMalformed() {
		d.addSoundParts(c)
		return d
	}
	path, _, _ := bytes.Cut(c.URI[:min(len(c.URI), logPathMax)], []byte("?"))
	d.Method = string(c.Method)
	d.Path = string(path)
	d.IP = string(c.IP)
	if c.Addr.IsValid() {
		d.IP = c.Addr.String()
	}
	if d.Decision == "retry" {
		return d
	}
	d.Version = a.Version
	d.Tenant = a.Tenant
	d.Key = string(a.AppendPrincipal(nil))
	if a.Reason == policy.BadRequest {
		return d
	}
	d.Rule = string(a.Rule)
	if a.Reason != policy.Allowed {
		d.ID = string(a.decisionID())
	}
	if a.HasSession {
		d.Session = a.SessionID.String()
	}
	return d
}

// addSoundParts names who sent a malformed call, by the parts of it that are well formed. Any other part could hold a secret.
func (d *decision) addSoundParts(c *Call) {
	if c.Addr.IsValid() {
		d.IP = c.Addr.String()
	} else if addr, ok := policy.ParseAddress(c.IP); ok {
		d.IP = addr.String()
	}
	if len(c.Key) > 0 && policy.CheckKey(c.Key) == nil && !jwt.Resembles(c.Key) {
		d.Key = policy.HashKey(c.Key).String()
	}
	if _, ok := rules.ParseMethod(string(c.Method)); ok {
		d.Method = string(c.Method)
	}
	if path := c.URI[:min(len(c.URI), logPathMax)]; bytes.HasPrefix(path, []byte("/")) {
		if end := bytes.IndexAny(path, "?#; "); end >= 0 {
			path = path[:end+1] // with the mark, which may be the fault
		}
		d.Path = string(bytes.TrimSuffix(path, []byte("?")))
	}
}

// run is write, except that a disk which hangs does not hold up the gate's stop.
func (l *decisionLog) run(ctx context.Context, log *slog.Logger) {
	written := make(chan struct{})
	go func() {
		defer close(written)
		l.write(ctx, log)
	}()
	<-ctx.Done()
	if err := slowdisk.Use(func() error { <-written; return nil }); err != nil {
		log.Error("stopping before the last decisions were logged", "error", err, "decisions", len(l.backlog))
	}
}

// write empties the backlog until ctx ends, and then once more.
func (l *decisionLog) write(ctx context.Context, log *slog.Logger) {
	if l.file != nil {
		defer l.file.close()
		defer reload.Add(log, "the decision log", func() error { return l.rotate(log) })()
	}
	tick := time.NewTicker(20 * time.Millisecond) // polling spares checks the cost of waking anyone
	defer tick.Stop()
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-tick.C:
		}
		l.flush(log)
	}
}

// rotate reopens the file. Calls that were decided before it go to the old one.
func (l *decisionLog) rotate(log *slog.Logger) error {
	l.flush(log)
	return l.file.reopen()
}

// flush empties the backlog once.
func (l *decisionLog) flush(log *slog.Logger) {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	n, encoder := len(l.backlog), json.NewEncoder(&l.lines)
	l.lines.Reset()
	for range n {
		d := <-l.backlog
		if l.exporter != nil {
			l.exporter.Log(d.forOTLP(), d.Time)
		}
		if l.file != nil {
			_ = encoder.Encode(d) // into memory, of plain values
		}
	}
	if l.lines.Len() == 0 {
		return
	}
	if err := l.file.append(l.lines.Bytes()); err != nil {
		if !l.failing {
			log.Error("dropping decisions that the log cannot take", "error", err)
		}
		l.dropped.Add(uint64(n))
		l.failing = true
	}
}

// A logFile can be reopened while it is written, so that it can be rotated. No line is lost, or split between two files.
type logFile struct {
	path string

	mu   sync.Mutex // guards open
	open *os.File
}

func (f *logFile) reopen() error {
	next, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	f.replace(next)
	return nil
}

func (f *logFile) close() { f.replace(nil) }

func (f *logFile) replace(next *os.File) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open != nil {
		f.open.Close()
	}
	f.open = next
}

func (f *logFile) append(lines []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, err := f.open.Write(lines)
	return err
}
