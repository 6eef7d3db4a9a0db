package adminclient

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
)

// A slowImporter takes its time over the request "slow", refuses "bad", and answers the rest with their offsets.
type slowImporter struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
}

func (slowImporter) Import(_ context.Context, stream *connect.BidiStream[tollgatev1.ImportRequest, tollgatev1.ImportResponse]) error {
	for {
		r, err := stream.Receive()
		switch {
		case err != nil:
			return err
		case r.Id == "bad":
			return connect.NewError(connect.CodeInvalidArgument, errors.New("unknown tenant"))
		case r.Id == "slow":
			time.Sleep(prodAfter * 3 / 2)
		}
		stream.Send(&tollgatev1.ImportResponse{Saved: r.Offset})
	}
}

func TestARefusalOfAnImportPassesGosProxy(t *testing.T) {
	t.Parallel()
	_, handler := tollgatev1connect.NewAdminServiceHandler(slowImporter{})
	keeper := httptest.NewUnstartedServer(handler)
	keeper.Config.Protocols = new(http.Protocols)
	keeper.Config.Protocols.SetUnencryptedHTTP2(true)
	keeper.Start()
	t.Cleanup(keeper.Close)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: keeper.Listener.Addr().String()})
	proxy.Transport = &http.Transport{Protocols: keeper.Config.Protocols}
	_, err := importerAt(t, proxy, 15*time.Second).Import(t.Context(), &Import{ID: "bad"})
	if IsUnknown(err) || connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("it ended with %v", err)
	}
}

func TestTheAnswerToAProdIsNotTakenForABatchs(t *testing.T) {
	t.Parallel()
	_, handler := tollgatev1connect.NewAdminServiceHandler(slowImporter{})
	s := &proddedStream{stream: importerAt(t, handler, time.Minute).keepers[0].Import(t.Context()), cancel: func() {}}
	defer s.stream.CloseResponse()
	defer s.stream.CloseRequest()
	for i, id := range []string{"slow", "quick"} {
		s.send(&tollgatev1.ImportRequest{Id: id, Offset: uint64(i + 1)})
		if answer, err := s.receive(); answer.GetSaved() != uint64(i+1) {
			t.Errorf("request %d got %v, %v", i+1, answer, err)
		}
	}
}
