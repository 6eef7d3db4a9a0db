package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/cli/setup"
)

func (c *cli) initialize() *cobra.Command {
	var keepers, gates, fronts []string
	var data string
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Write the authority, certificates and configs for a real deployment",
		Long: `Write a certificate authority, a root token, and for each node a folder with its config and
certificate. Copy each folder to its machine. Keep ca.key and token off the nodes.

The first keeper of a region votes, and any other stands by. HOST is how other nodes and operators
reach it: on port 7400 for nodes, and 7401 for the admin API. Gates listen on loopback, for a proxy
on their machine. Each prefers its own region's keepers; put the rest nearest first in its config.

--gate 'REGION/*' writes one folder, REGION/gates, for any number of gates. Each takes the name of
its machine, or the one in TOLLGATE_GATE_NAME. --front 'REGION/*' does the same in REGION/fronts,
for gates that hold no quota, which an autoscaler can add and kill freely.

To add nodes later, run it again with every keeper and the new gates. What exists is kept.`,
		Example: `  tollgate init cluster \
    --keeper us-east/keeper-0=10.1.0.10 --gate us-east/gate-0 \
    --keeper us-west/keeper-0=10.2.0.10 --gate us-west/gate-0 \
    --keeper eu-west/keeper-0=10.3.0.10 --gate eu-west/gate-0`,
		Args: exactly(1),
		RunE: func(_ *cobra.Command, args []string) error {
			plan, err := planDeployment(keepers, gates, fronts)
			if err != nil {
				return err
			}
			plan.Data = data
			written, err := plan.Write(args[0])
			if err != nil {
				return err
			}
			return c.print(written, `wrote %s

Copy each folder to its machine, and there run one of:
  tollgate keeper --config keeper.yaml
  tollgate gate --config gate.yaml

Then, from here:
  export TOLLGATE_ADMIN=%s
  export TOLLGATE_CA=%s TOLLGATE_TOKEN=$(cat %s)
  tollgate status`, cmp.Or(strings.Join(written.Configs, "\n      "), "nothing new"), strings.Join(written.Admin, ","), written.CA, written.TokenFile)
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the `folder` of each keeper's log and state, on its machine (default: data, beside its config)")
	cmd.Flags().StringArrayVar(&keepers, "keeper", nil, "a keeper, as `REGION/NAME=HOST`, or HOST:PORT to use PORT and the one after; may be repeated")
	cmd.Flags().StringArrayVar(&gates, "gate", nil, "a gate, as `REGION/NAME`, or NAME=PORT to use PORT and the one after for 7480 and 7481; may be repeated")
	cmd.Flags().StringArrayVar(&fronts, "front", nil, "a gate that holds no quota, as `REGION/NAME` or as for --gate; may be repeated")
	return cmd
}

var hostName = regexp.MustCompile(`^[\w.-]+$`)

func planDeployment(keepers, gates, fronts []string) (plan setup.Plan, err error) {
	if len(keepers) == 0 {
		return plan, errors.New("name at least one --keeper; see `tollgate init --help`")
	}
	for _, arg := range keepers {
		name, host, _ := strings.Cut(arg, "=")
		port := "7400"
		if h, p, err := net.SplitHostPort(host); err == nil {
			host, port = h, p
		}
		host = strings.Trim(host, "[]")
		listen, admin, ok := twoPorts(port)
		if !ok || net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return plan, fmt.Errorf("%q is not REGION/NAME=HOST or REGION/NAME=HOST:PORT", arg)
		}
		plan.Keepers = append(plan.Keepers, setup.Keeper{Name: name, Host: host, Port: listen, AdminPort: admin})
	}
	for i, arg := range slices.Concat(gates, fronts) {
		name, port, _ := strings.Cut(arg, "=")
		http, grpc, ok := twoPorts(cmp.Or(port, "7480"))
		if !ok {
			return plan, fmt.Errorf("%q is not REGION/NAME or REGION/NAME=PORT", arg)
		}
		plan.Gates = append(plan.Gates, setup.Gate{Name: name, HTTP: "127.0.0.1:" + http, GRPC: "127.0.0.1:" + grpc, DrainDelay: setup.DrainDelay, Front: i >= len(gates)})
	}
	return plan, nil
}

func twoPorts(port string) (first, second string, ok bool) {
	n, err := strconv.Atoi(port)
	return port, strconv.Itoa(n + 1), err == nil && n > 0 && n < 65535
}
