package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate/tollgate/internal/cli/setup"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate/front"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/keeper/console"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
)

const welcome = `Tollgate is running: one keeper and one gate. Ctrl-C stops it.

  console  %[1]s/#token=%[2]s
  checks   %[3]s/v1/check

Try this in another terminal:

  export TOLLGATE_ADMIN=%[1]s TOLLGATE_TOKEN=%[2]s
  tollgate tenant put acme --allow-by-default
  tollgate limit put acme api 100/1m
  KEY=$(tollgate key create acme)
  check() { curl -si %[3]s/v1/check -H "Authorization: Bearer $KEY" \
    -H 'X-Forwarded-Method: GET' -H 'X-Forwarded-Uri: /hello' -H 'X-Forwarded-For: 203.0.113.7'; }
  check
  tollgate key revoke --wait $KEY
  check
`

const welcomeAsProxy = `Tollgate is running in front of %[3]s. Ctrl-C stops it.

  console  %[1]s/#token=%[2]s

In another terminal:

  export TOLLGATE_ADMIN=%[1]s TOLLGATE_TOKEN=%[2]s API=%[4]s
  curl -i $API/
`

func (c *cli) dev() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "dev",
		Short:   "Run one keeper and one gate in one process, with no set-up",
		Long:    "Run one keeper and one gate in one process, on loopback, with no set-up.\nIt takes the ports 7401, 7480 to 7482 and, as a proxy, 8080 if they are free, and others if not.",
		Example: "  tollgate dev\n  tollgate dev --data ~/.tollgate-dev --upstream http://127.0.0.1:9000",
		Args:    cobra.NoArgs,
	}
	dir := cmd.Flags().String("data", "", "keep the state and the token in this `folder`, instead of forgetting them")
	upstream := cmd.Flags().String("upstream", "", "be a reverse proxy in front of this `URL`")
	anyPorts := cmd.Flags().Bool("any-ports", false, "take any free ports")
	logger := c.logFlag(cmd, slog.LevelWarn)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *upstream != "" && !config.IsUpstream(*upstream) {
			return errors.New("--upstream: write a URL without a path, as in http://127.0.0.1:9000")
		}
		if *dir == "" {
			if *dir, err = os.MkdirTemp("", "tollgate-dev-"); err != nil {
				return err
			}
			defer os.RemoveAll(*dir)
		}
		d, err := newDev(*dir, *upstream, *anyPorts)
		if err != nil {
			return err
		}
		defer d.close()
		if _, err := migrate.Disk(d.keeper, false); err != nil && !errors.Is(err, migrate.ErrNothingToMigrate) {
			return err
		}
		return unlessStopped(cmd.Context(), d.run(cmd.Context(), logger(), func() error {
			admin, gate := "http://"+d.keeper.Admin, "http://"+d.gate.HTTP
			about := object{"admin": admin, "token": d.token, "http": gate, "grpc": d.gate.GRPC, "spoe": d.gate.SPOE}
			if proxy := d.gate.Proxy; proxy != nil {
				about["proxy"] = "http://" + proxy.Listen
				return c.print(about, welcomeAsProxy, admin, d.token, proxy.Upstream, about["proxy"])
			}
			return c.print(about, welcome, admin, d.token, gate)
		}))
	}
	return cmd
}

// A dev is a cluster of one region, made from the same files as a real one.
type dev struct {
	keeper config.Keeper
	gate   config.Gate
	token  string
	held   []net.Conn // see hold
}

func newDev(dir, upstream string, anyPorts bool) (*dev, error) {
	plan := setup.Plan{
		Keepers: []setup.Keeper{{Name: "dev/keeper", Host: "127.0.0.1", Port: "7400", AdminPort: "7401"}},
		Gates:   []setup.Gate{{Name: "dev/gate", HTTP: "127.0.0.1:7480", GRPC: "127.0.0.1:7481"}},
	}
	written, err := plan.Write(dir)
	if err != nil {
		return nil, err
	}
	k, err1 := config.LoadKeeper(filepath.Join(dir, "dev/keeper/keeper.yaml"))
	g, err2 := config.LoadGate(filepath.Join(dir, "dev/gate/gate.yaml"))
	token, err3 := setup.Token(written.TokenFile)
	g.SPOE = "127.0.0.1:7482"
	addresses := []*string{&k.Listen, &k.Admin, &g.HTTP, &g.GRPC, &g.SPOE}
	if upstream != "" {
		g.Proxy = &config.Proxy{Listen: "127.0.0.1:8080", Upstream: upstream}
		addresses = append(addresses, &g.Proxy.Listen)
	}
	d := &dev{token: token}
	if err := cmp.Or(err1, err2, err3, d.freePorts(anyPorts, addresses...)); err != nil {
		d.close()
		return nil, err
	}
	k.Keepers[0].Address, g.Keepers[0].Address = k.Listen, k.Listen
	k.AdminTLS, g.TrustFacts = nil, true
	k.Webhooks.AllowPrivate = append(k.Webhooks.AllowPrivate, netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128"))
	d.keeper, d.gate = k, g
	return d, nil
}

// freePorts moves each address that is taken, or all of them, to a port that is free.
func (d *dev) freePorts(all bool, addresses ...*string) error {
	for _, address := range addresses {
		if all {
			*address = "127.0.0.1:0"
		}
		l, err := net.Listen("tcp", *address)
		if err != nil {
			l, err = net.Listen("tcp", "127.0.0.1:0")
		}
		if err != nil {
			return fmt.Errorf("find a free port: %w", err)
		}
		defer l.Close()
		*address = l.Addr().String()
		d.hold(l)
	}
	return nil
}

// hold keeps a connection to a listener that is about to be closed. A node can still listen on that port, but
// the system gives it to no other program that asks for any port. If this fails, the port is most likely still free.
func (d *dev) hold(l net.Listener) {
	dialled, err := net.DialTimeout("tcp", l.Addr().String(), 5*time.Second)
	if err != nil {
		return
	}
	d.held = append(d.held, dialled)
	defer time.AfterFunc(5*time.Second, func() { l.Close() }).Stop()
	for accepted, err := l.Accept(); err == nil; accepted, err = l.Accept() {
		if accepted.RemoteAddr().String() == dialled.LocalAddr().String() {
			d.held = append(d.held, accepted)
			return
		}
		accepted.Close() // a client that came too early
	}
}

func (d *dev) close() {
	for _, conn := range d.held {
		conn.Close()
	}
}

func (d *dev) run(ctx context.Context, log *slog.Logger, ready func() error) error {
	nodes, ctx := errgroup.WithContext(ctx)
	nodes.Go(func() error { return keeper.Run(ctx, d.keeper, log, console.Handler()) })
	nodes.Go(func() error { return runGate(ctx, d.gate, log, front.Listen) })
	nodes.Go(func() error {
		for !answers(ctx, "http://"+d.gate.HTTP+"/readyz") {
			if ctx.Err() != nil {
				return nil
			}
			time.Sleep(20 * time.Millisecond)
		}
		return ready()
	})
	return nodes.Wait()
}

func answers(ctx context.Context, url string) bool {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}
