package adminclient

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/policy"
)

// The keeper, or a proxy before it, begins its answer and never ends it, but still answers pings.
func TestAnImportThatStallsEndsAtItsTimeout(t *testing.T) {
	client := importerAt(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
		case <-time.After(30 * time.Second):
			t.Error("the import outlasted its timeout of a second")
		}
	}), time.Second)
	if _, err := client.Import(t.Context(), &Import{ID: "i", Next: func() (Key, error) { return Key{}, io.EOF }, Progress: func(uint64) {}}); !IsUnknown(err) {
		t.Errorf("it ended with %v", err)
	}
}

// A flakyImporter breaks its first two streams in place of answering a batch.
type flakyImporter struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
	batches atomic.Int32
}

func (k *flakyImporter) Import(_ context.Context, stream *connect.BidiStream[tollgatev1.ImportRequest, tollgatev1.ImportResponse]) error {
	for {
		batch, err := stream.Receive()
		if err != nil || len(batch.KeyIds) > 0 && k.batches.Add(1) <= 2 {
			return connect.NewError(connect.CodeUnavailable, err)
		} else if err := stream.Send(&tollgatev1.ImportResponse{Saved: uint64(len(batch.KeyProfiles)), Digest: batch.Digest}); err != nil {
			return err
		}
	}
}

func TestKeysWhoseAnswerWasLostAreCountedOnce(t *testing.T) {
	_, handler := tollgatev1connect.NewAdminServiceHandler(new(flakyImporter))
	var read byte
	im := &Import{ID: "i", Progress: func(uint64) {}, Next: func() (Key, error) {
		if read++; read > 3 {
			return Key{}, io.EOF
		}
		return Key{ID: policy.KeyID{read}, Tenant: "a"}, nil
	}}
	if _, err := importerAt(t, handler, time.Minute).Import(t.Context(), im); err != nil || im.Unanswered != 3 {
		t.Errorf("%d of 3 keys were counted, and it ended with %v", im.Unanswered, err)
	}
}

func importerAt(t *testing.T, keeper http.Handler, timeout time.Duration) *Client {
	server := httptest.NewUnstartedServer(keeper)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	client, err := New(Options{Addresses: []string{server.URL}, Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	return client
}
