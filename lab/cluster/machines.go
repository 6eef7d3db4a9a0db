package cluster

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tollgate/tollgate/lab/wan"
)

// A Site names the host of each node of one region. A host may appear often.
type Site struct{ Keepers, Gates, Fronts []string }

// layOut names the nodes of five sites, and asks address for each listener.
func layOut(dir string, sites []Site, address func(host, listener string) string) *Cluster {
	c := new(Cluster)
	for i, site := range sites {
		r := Region{Name: wan.Regions[i]}
		for j, host := range site.Keepers {
			n := newNode(dir, fmt.Sprintf("%s/keeper-%d", r.Name, j))
			listen, admin := address(host, n.Name+" listen"), address(host, n.Name+" admin")
			r.Keepers = append(r.Keepers, Keeper{Node: n, Listen: listen, Admin: "http://" + admin, Data: n.file(dataFolder)})
		}
		for j, host := range slices.Concat(site.Gates, site.Fronts) {
			n, front := newNode(dir, fmt.Sprintf("%s/gate-%d", r.Name, j)), j >= len(site.Gates)
			if front {
				n = newNode(dir, fmt.Sprintf("%s/front-%d", r.Name, j-len(site.Gates)))
			}
			web, grpc := address(host, n.Name+" http"), address(host, n.Name+" grpc")
			r.Gates = append(r.Gates, Gate{Node: n, HTTP: "http://" + web, GRPC: grpc, Front: front})
		}
		c.Regions = append(c.Regions, r)
	}
	return c
}

// Configure writes into dir the folders of a cluster whose nodes run on other
// machines and reach each other directly, and its cluster.json. It starts
// nothing. Each host's ports count up from firstPort.
func Configure(dir string, sites []Site, firstPort int, tune Tuning) (*Cluster, error) {
	if len(sites) != len(wan.Regions) {
		return nil, fmt.Errorf("name the hosts of %d regions, not %d", len(wan.Regions), len(sites))
	}
	used := map[string]int{}
	c := layOut(dir, sites, func(host, _ string) string {
		used[host]++
		return net.JoinHostPort(host, strconv.Itoa(firstPort+used[host]-1))
	})
	direct := func(_ string, k Keeper) (string, error) { return k.Listen, nil }
	if err := c.writeConfigs(dir, tune, direct); err != nil {
		return nil, err
	}
	return c, writeJSON(filepath.Join(dir, File), c)
}
