package adminclient

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
)

func TestAnOlderKeeperIsAskedOnlyOnceForAMethodThatItLacks(t *testing.T) {
	var notFound atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { notFound.Add(1); http.NotFound(w, r) })
	const getKey = tollgatev1connect.AdminServiceGetKeyProcedure
	mux.Handle(getKey, connect.NewUnaryHandlerSimple(getKey, func(context.Context, *tollgatev1.GetKeyRequest) (*tollgatev1.GetKeyResponse, error) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such key"))
	}))
	keeper := httptest.NewServer(mux)
	defer keeper.Close()

	c := &Client{timeout: 30 * time.Second, keepers: []API{tollgatev1connect.NewAdminServiceClient(keeper.Client(), keeper.URL)}}
	positions, err := c.UnknownKeys(t.Context(), []string{"a"})
	if err != nil || !slices.Equal(positions, []int{0}) || notFound.Load() != 1 {
		t.Errorf("got %v and %v, after %d requests for the missing method", positions, err, notFound.Load())
	}
}
