package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/lab/cluster"
)

func configureCommand() *cobra.Command {
	var (
		dir        string
		firstPort  int
		noGateData bool
	)
	cmd := &cobra.Command{
		Use:   "configure SITE SITE SITE SITE SITE",
		Short: "Write the configs of five regions on separate machines",
		Long: `Write a folder for each node of a cluster that runs on other machines, and a
cluster.json to point the lab at it. Nothing is started: copy the folder to the
machines, and run the commands that are printed.

A SITE gives the hosts of one region: HOST for a keeper and a gate on one machine,
or KEEPER,KEEPER+GATE,GATE with a host for each node, and then +FRONT,FRONT
if it has gates that hold no quota. Checks and the admin API are
served without TLS, so use a private network.`,
		Example: `  tollgate-lab configure --dir far 10.0.1.1 10.0.2.1 10.0.3.1 10.0.4.1 10.0.5.1
  tollgate-lab configure --dir far a1+a2,a3 b1+b2,b3 c1+c2 d1+d2 e1+e2`,
		RunE: func(cmd *cobra.Command, args []string) error {
			sites, err := parseSites(args)
			if err != nil {
				return err
			}
			var tune cluster.Tuning
			if noGateData {
				tune = tune.WithoutGateData()
			}
			c, err := cluster.Configure(dir, sites, firstPort, tune)
			if err != nil {
				return err
			}
			for i, r := range c.Regions {
				for j, k := range r.Keepers {
					fmt.Fprintf(cmd.OutOrStdout(), "%s\ttollgate keeper --config %s\n", sites[i].Keepers[j], k.Config)
				}
				for j, g := range r.Gates {
					fmt.Fprintf(cmd.OutOrStdout(), "%s\ttollgate gate --config %s\n", slices.Concat(sites[i].Gates, sites[i].Fronts)[j], g.Config)
				}
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&noGateData, "no-gate-data", false, "give gates no folder for a copy of the policy, as releases without that setting require")
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` to write")
	cmd.Flags().IntVar(&firstPort, "port", 7400, "the first port to use on each host")
	cmd.MarkFlagRequired("dir")
	return cmd
}

func parseSites(args []string) (sites []cluster.Site, err error) {
	for _, arg := range args {
		keepers, gates, apart := strings.Cut(arg, "+")
		if !apart {
			gates = keepers
		}
		gates, fronts, hasFronts := strings.Cut(gates, "+")
		site := cluster.Site{Keepers: strings.Split(keepers, ","), Gates: strings.Split(gates, ",")}
		if hasFronts {
			site.Fronts = strings.Split(fronts, ",")
		}
		if slices.Contains(slices.Concat(site.Keepers, site.Gates, site.Fronts), "") {
			return nil, fmt.Errorf("%q lacks a host: write HOST, or KEEPER,KEEPER+GATE,GATE", arg)
		}
		sites = append(sites, site)
	}
	return sites, nil
}
