package adminclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// The keeper, or a proxy before it, begins its answer and never ends it, but still answers pings.
func TestAnImportThatStallsEndsAtItsTimeout(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
		case <-time.After(30 * time.Second):
			t.Error("the import outlasted its timeout of a second")
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	client, err := New(Options{Addresses: []string{server.URL}, Timeout: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := client.Import(t.Context(), &Import{ID: "i", Next: func() (Key, error) { return Key{}, io.EOF }, Progress: func(uint64) {}}); !IsUnknown(err) {
		t.Errorf("it ended with %v", err)
	}
}
