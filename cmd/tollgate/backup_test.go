package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
)

type backupSource struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
}

func (backupSource) ListPlans(context.Context, *connect.Request[tollgatev1.ListPlansRequest]) (*connect.Response[tollgatev1.ListPlansResponse], error) {
	return connect.NewResponse(new(tollgatev1.ListPlansResponse)), nil
}

func (backupSource) WhoAmI(context.Context, *connect.Request[tollgatev1.WhoAmIRequest]) (*connect.Response[tollgatev1.WhoAmIResponse], error) {
	return connect.NewResponse(new(tollgatev1.WhoAmIResponse)), nil
}

func (backupSource) Backup(_ context.Context, _ *connect.Request[tollgatev1.BackupRequest], stream *connect.ServerStream[tollgatev1.BackupResponse]) error {
	return stream.Send(&tollgatev1.BackupResponse{Chunk: []byte("state"), Version: 1})
}

func TestABackupSucceedsOnlyOnceItsNameIsDurable(t *testing.T) {
	_, handler := tollgatev1connect.NewAdminServiceHandler(backupSource{})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	file, failure := filepath.Join(t.TempDir(), "backup"), errors.New("the disk failed")
	defer func(real func(string) error) { syncFolder = real }(syncFolder)
	syncFolder = func(folder string) error {
		if _, err := os.Stat(filepath.Join(folder, "backup")); err != nil {
			t.Errorf("the folder is synced before it has the file: %v", err)
		}
		return failure
	}
	root := new(cli).root()
	root.SetArgs([]string{"backup", file, "--admin", server.URL, "--token", "any"})
	if err := root.ExecuteContext(t.Context()); !errors.Is(err, failure) {
		t.Errorf("the command ended with %v", err)
	}
}
