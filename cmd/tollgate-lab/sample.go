package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/template"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/cluster"
)

const sampleChanges = `{"changes": [
  {"putTenant": {"id": "acme", "allowByDefault": true}},
  {"putKey":    {"id": %q, "tenant": "acme", "scopes": ["charges:write"]}},
  {"putRule":   {"tenant": "acme", "id": "no-deletes", "cedar": "forbid (principal, action == Action::\"DELETE\", resource);"}},
  {"putLimit":  {"tenant": "acme", "name": "api", "limit": 600, "windowSeconds": 60}}]}`

// sampleShell is a file for the reader's shell to source.
var sampleShell = template.Must(template.New("").Funcs(template.FuncMap{"quote": quote}).Parse(
	`export PATH={{quote .Bin}}:"$PATH" TOLLGATE_TOKEN={{.AdminToken}} TOLLGATE_LAB={{quote .Dir}}
export TOLLGATE_ADMIN={{range $i, $k := .Keepers}}{{if $i}},{{end}}{{$k.Admin}}{{end}}
KEY={{.Key}}

# check REGION METHOD PATH asks a region's gate about a call with $KEY.
check() {
	case $1 in
{{- range .Regions}}
	{{.Name}}) gate={{(index .Gates 0).HTTP}} ;;
{{- end}}
	*) echo "usage: check REGION METHOD PATH" >&2; return 1 ;;
	esac
	curl -si --noproxy '*' "$gate/v1/check" -H "Authorization: Bearer $KEY" \
		-H "X-Forwarded-Method: $2" -H "X-Forwarded-Uri: $3" -H 'X-Forwarded-For: 203.0.113.7'
	echo
}
`))

const whatToTry = `
The tenant acme has a key, a rule against DELETE, and 600 calls a minute.
In another terminal:

  . %s

  check us-east GET /v1/charges          # 200: it is a curl, as that file shows
  check ap-south DELETE /v1/charges      # 403: the rule holds in every region
  tollgate status

  tollgate-lab fault cut eu-west
  tollgate key revoke --wait $KEY
  check us-west GET /v1/charges          # 401: revoked
  check eu-west GET /v1/charges          # 503: cut off, so it will not guess
  tollgate-lab fault heal eu-west

The console is at %s, and its token is %s.
`

// loadSample gives a newcomer something to try. The key is new each time, since
// the last one has probably been revoked.
func loadSample(ctx context.Context, out io.Writer, c *cluster.Cluster, dir string) error {
	key, request := policy.NewKey("acme"), new(tollgatev1.ApplyRequest)
	if err := protojson.Unmarshal(fmt.Appendf(nil, sampleChanges, key.ID()), request); err != nil {
		return err
	}
	keeper := c.Keepers()[0]
	_, err := c.Admin(keeper).Apply(ctx, connect.NewRequest(request))
	if err != nil {
		return fmt.Errorf("load the sample: %w", err)
	}
	self, err1 := os.Executable()
	abs, err2 := filepath.Abs(dir)
	var shell bytes.Buffer
	err3 := sampleShell.Execute(&shell, struct {
		*cluster.Cluster
		Bin, Dir, Key string
	}{c, filepath.Dir(self), abs, key.Reveal()})
	path := filepath.Join(abs, "try.sh")
	if err := cmp.Or(err1, err2, err3, os.WriteFile(path, shell.Bytes(), 0o600)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, whatToTry, quote(path), keeper.Admin, c.AdminToken)
	return err
}

// quote makes one word of s for a shell.
func quote(s string) string { return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'" }
