package otlp

import (
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// exported returns the paths at which a collector is sent one span and one log record.
func exported(t *testing.T, path string) (paths []string) {
	got := make(chan string, 100)
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		got <- r.URL.Path
	}))
	defer collector.Close()
	e := New(collector.URL+path, "eu-west/gate-0", slog.New(slog.NewTextHandler(t.Output(), nil)))
	if e == nil {
		return nil
	}
	defer e.Close()
	d := &Decision{Traceparent: "00-" + strings.Repeat("1", 32) + "-" + strings.Repeat("2", 16) + "-01"}
	e.Span(d, time.Now(), time.Now())
	e.Log(d, time.Now())
	e.traces.ForceFlush(t.Context())
	e.logs.ForceFlush(t.Context())
	for len(got) > 0 {
		paths = append(paths, <-got)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

var both = []string{"/v1/logs", "/v1/traces"}

func TestAStrayVariableDoesNotStopTheExport(t *testing.T) {
	secure := httptest.NewTLSServer(nil)
	defer secure.Close()
	certificate := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, v := range [][2]string{
		{"OTEL_RESOURCE_ATTRIBUTES", "team=payments,"}, {"OTEL_EXPORTER_OTLP_HEADERS", "a=b,"}, {"OTEL_EXPORTER_OTLP_TIMEOUT", "soon"},
		{"OTEL_EXPORTER_OTLP_CERTIFICATE", certificate}, {"OTEL_EXPORTER_OTLP_CERTIFICATE", certificate + ".missing"},
		{"OTEL_EXPORTER_OTLP_COMPRESSION", "zip"}, {"OTEL_EXPORTER_OTLP_PROTOCOL", "grpc"}, {"OTEL_TRACES_SAMPLER", "some"},
		{"OTEL_BSP_MAX_EXPORT_BATCH_SIZE", "-1"}, {"OTEL_BSP_MAX_QUEUE_SIZE", "-1"}, {"OTEL_BLRP_MAX_EXPORT_BATCH_SIZE", "-1"},
		{"OTEL_SDK_DISABLED", "false"},
	} {
		t.Run(v[0], func(t *testing.T) {
			t.Setenv(v[0], v[1])
			if got := exported(t, ""); !slices.Equal(got, both) {
				t.Errorf("with %q, the collector got %q", v[1], got)
			}
		})
	}
}

func TestTheSDKCanBeDisabled(t *testing.T) {
	t.Setenv("OTEL_SDK_DISABLED", "True")
	if got := exported(t, ""); got != nil {
		t.Errorf("the collector got %q", got)
	}
}

func TestAnEndpointMayEndInASignalsPath(t *testing.T) {
	for _, path := range []string{"/", "/v1/traces", "/v1/traces/", "/v1/logs"} {
		if got := exported(t, path); !slices.Equal(got, both) {
			t.Errorf("with %s, the collector got %q", path, got)
		}
	}
}
