package check

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"

	"github.com/tollgate/tollgate/internal/gate/otlp"
)

// spanTicks is how many times a second the queue of spans is read. Polling spares checks the cost of waking anyone.
const spanTicks = 50

// A spanQueue takes the checks whose callers' traces are sampled to the exporter.
//
// Any caller can say that its trace is sampled, and a span costs several times what a check does. So the queue
// is read at a fixed rate, holds one second of that, and drops the rest.
type spanQueue struct {
	exporter *otlp.Exporter
	backlog  chan *decision
	dropped  atomic.Uint64
}

// Sampled returns a W3C traceparent if it says that its trace is sampled, and otherwise nil. It looks only at the
// flags. The rest is parsed apart from the check, and a traceparent that is malformed never changes an answer.
func Sampled(traceparent []byte) []byte {
	const length = len("00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01")
	if len(traceparent) < length || strings.IndexByte("13579bdf", traceparent[length-1]) < 0 {
		return nil
	}
	return traceparent[:length] // a later version may add fields
}

func (q *spanQueue) offer(c *Call, a *Answer, now time.Duration) {
	if len(q.backlog) < cap(q.backlog) {
		d := describe(c, a)
		d.began, d.took = time.Unix(0, a.began.Wall), now-a.began.Mono
		select {
		case q.backlog <- d:
			return
		default:
		}
	}
	q.dropped.Add(1)
}

// export reads the queue until ctx ends, and then empties it.
func (q *spanQueue) export(ctx context.Context) {
	tick := time.NewTicker(time.Second / spanTicks)
	defer tick.Stop()
	for last := false; !last; {
		most := (cap(q.backlog) + spanTicks - 1) / spanTicks
		select {
		case <-ctx.Done():
			last, most = true, cap(q.backlog)
		case <-tick.C:
		}
		for range min(len(q.backlog), most) {
			d := <-q.backlog
			q.exporter.Span(d.forOTLP(), d.began, d.began.Add(d.took))
		}
	}
}

// forOTLP gives each field the name that OpenTelemetry's conventions have for it, where they have one.
func (d *decision) forOTLP() *otlp.Decision {
	o := &otlp.Decision{Traceparent: d.traceparent, Summary: d.Decision, Failed: d.Decision == "retry"}
	if d.Reason != "" {
		o.Summary += ": " + d.Reason
	}
	add := func(name, value string) {
		if value != "" { // protobuf refuses a string that is not UTF-8, and with it everybody's batch
			o.Attributes = append(o.Attributes, attribute.String(name, strings.ToValidUTF8(value, "\uFFFD")))
		}
	}
	add("tollgate.decision", d.Decision)
	add("tollgate.reason", d.Reason)
	add("tollgate.tenant", d.Tenant)
	add("tollgate.key_id", d.Key)
	add("tollgate.session_id", d.Session)
	add("tollgate.rule", d.Rule)
	add("tollgate.decision_id", d.ID)
	add("http.request.method", d.Method)
	add("url.path", d.Path)
	add("client.address", d.IP)
	if d.Version != 0 {
		o.Attributes = append(o.Attributes, attribute.Int64("tollgate.version", int64(d.Version)))
	}
	return o
}
