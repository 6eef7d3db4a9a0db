// Package otlp sends a gate's spans and decision logs to an OpenTelemetry collector, over HTTP.
//
// It is a thin layer on the OpenTelemetry SDK, which batches, retries, and drops what a slow collector cannot
// take. No check calls it: the gate queues what it has decided, and brings that here from other goroutines.
package otlp

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/log"
	"go.opentelemetry.io/otel/propagation"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// queueSize is how many spans, and how many logs, may wait for the collector. Each takes about a kilobyte.
	queueSize = 16384
	// closeTimeout bounds how long a collector that has gone can delay a gate's stop.
	closeTimeout = 2 * time.Second
)

// An Exporter is one gate's line to a collector.
type Exporter struct {
	// Spans and Logs count what the collector has accepted.
	Spans, Logs atomic.Uint64

	traces *sdktrace.TracerProvider
	logs   *sdklog.LoggerProvider
	tracer trace.Tracer
	logger log.Logger
}

// New connects to nothing yet. The standard OTEL_ variables set whatever else there is to set, such as headers.
// A platform may set those for every program that it runs, so none of them stops a gate: New logs what is wrong, and
// returns nil if nothing is to be sent.
func New(endpoint, gate string, logger *slog.Logger) *Exporter {
	if strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		logger.Warn("sending no spans or logs to otlp.endpoint, since OTEL_SDK_DISABLED is true")
		return nil
	}
	ctx := context.Background()
	spans, logs, err := newExporters(ctx, endpoint)
	if err != nil {
		logger.Warn("sending no spans or logs to otlp.endpoint: check the OTEL_ variables", "error", err)
		return nil
	}
	self, err := resource.New(ctx, resource.WithAttributes(
		attribute.String("service.name", "tollgate"), attribute.String("service.version", release.Version),
		attribute.String("service.instance.id", gate), attribute.String("cloud.region", pki.Region(gate)),
	), resource.WithFromEnv())
	if err != nil {
		logger.Warn("ignoring a part of OTEL_RESOURCE_ATTRIBUTES", "error", err)
	}
	seldom := rate.Sometimes{Interval: time.Minute}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		seldom.Do(func() { logger.Warn("dropping spans or logs that the collector does not take", "error", err) })
	}))

	e := new(Exporter)
	e.traces = sdktrace.NewTracerProvider(sdktrace.WithResource(self),
		sdktrace.WithBatcher(countedSpans{spans, &e.Spans}, sdktrace.WithMaxQueueSize(queueSize), sdktrace.WithBatchTimeout(time.Second)))
	e.logs = sdklog.NewLoggerProvider(sdklog.WithResource(self),
		sdklog.WithProcessor(sdklog.NewBatchProcessor(countedLogs{logs, &e.Logs}, sdklog.WithMaxQueueSize(queueSize))))
	e.tracer, e.logger = e.traces.Tracer("tollgate"), e.logs.Logger("tollgate")
	return e
}

// newExporters takes a collector's URL, or that of its traces or its logs.
func newExporters(ctx context.Context, endpoint string) (sdktrace.SpanExporter, sdklog.Exporter, error) {
	const tracesPath, logsPath = "/v1/traces", "/v1/logs"
	base := strings.TrimSuffix(strings.TrimSuffix(strings.TrimSuffix(endpoint, "/"), tracesPath), logsPath)
	forSpans := []otlptracehttp.Option{otlptracehttp.WithEndpointURL(base + tracesPath)}
	forLogs := []otlploghttp.Option{otlploghttp.WithEndpointURL(base + logsPath)}
	if strings.HasPrefix(base, "http:") { // the SDK would refuse a certificate that it has no use for
		forSpans = append(forSpans, otlptracehttp.WithTLSClientConfig(nil))
		forLogs = append(forLogs, otlploghttp.WithTLSClientConfig(nil))
	}
	spans, err1 := otlptracehttp.New(ctx, forSpans...)
	logs, err2 := otlploghttp.New(ctx, forLogs...)
	return spans, logs, errors.Join(err1, err2)
}

// A Decision is what a span or a log record says of one check.
type Decision struct {
	Traceparent string // empty unless the caller's trace is sampled
	Summary     string // such as "deny: key_revoked"
	Failed      bool   // the gate could not decide
	Attributes  []attribute.KeyValue
}

// caller returns a context that holds the caller's span, if the traceparent is well formed.
func (d *Decision) caller() context.Context {
	return propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": d.Traceparent})
}

// Span adds a span to the caller's trace. It never waits for the collector.
func (e *Exporter) Span(d *Decision, began, ended time.Time) {
	ctx := d.caller()
	if !trace.SpanContextFromContext(ctx).IsSampled() {
		return
	}
	_, span := e.tracer.Start(ctx, "tollgate.check", trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(began), trace.WithAttributes(d.Attributes...))
	if d.Failed {
		span.SetStatus(codes.Error, d.Summary)
	}
	span.End(trace.WithTimestamp(ended))
}

// Log sends a log record, which names the caller's trace if there is one. It never waits for the collector.
func (e *Exporter) Log(d *Decision, at time.Time) {
	var r log.Record
	r.SetEventName("tollgate.decision")
	r.SetTimestamp(at)
	r.SetSeverity(log.SeverityInfo)
	r.SetBody(attribute.StringValue(d.Summary))
	r.AddAttributes(d.Attributes...)
	e.logger.Emit(d.caller(), r)
}

// Close sends what is waiting, if the collector takes it soon.
func (e *Exporter) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if err := errors.Join(e.traces.Shutdown(ctx), e.logs.Shutdown(ctx)); err != nil {
		otel.Handle(err)
	}
}

type countedSpans struct {
	sdktrace.SpanExporter
	accepted *atomic.Uint64
}

func (c countedSpans) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	err := c.SpanExporter.ExportSpans(ctx, spans)
	if err == nil {
		c.accepted.Add(uint64(len(spans)))
	}
	return err
}

type countedLogs struct {
	sdklog.Exporter
	accepted *atomic.Uint64
}

func (c countedLogs) Export(ctx context.Context, records []sdklog.Record) error {
	err := c.Exporter.Export(ctx, records)
	if err == nil {
		c.accepted.Add(uint64(len(records)))
	}
	return err
}
