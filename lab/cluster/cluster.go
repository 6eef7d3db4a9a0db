// Package cluster runs five regions on one machine, each node its own process,
// and makes them fail on demand.
//
// A Lab owns the processes and the network between them. A Cluster is what
// anyone else knows of it: the contents of cluster.json, from which clients find
// the nodes and ask the lab for faults.
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// File is the name under which a cluster is described in its folder.
const File = "cluster.json"

// A Cluster says where the nodes of a cluster are.
type Cluster struct {
	AdminToken string `json:"admin_token"`
	// Control is the lab's own URL. It is empty if no lab runs the nodes, and then
	// there are no faults and no usage.
	Control string   `json:"control,omitempty"`
	WAN     string   `json:"wan,omitempty"`
	Regions []Region `json:"regions"`
}

// A Region's first keeper is its first voter, and the others stand by.
type Region struct {
	Name    string   `json:"name"`
	Keepers []Keeper `json:"keepers"`
	Gates   []Gate   `json:"gates"`
}

// Node is what keepers and gates have in common.
type Node struct {
	Name   string `json:"name"`
	PID    int    `json:"pid"` // of its latest process, which may have ended
	Config string `json:"config"`
	Log    string `json:"log"`
}

// A Keeper's Admin is a URL, and its Listen the host:port for other nodes.
type Keeper struct {
	Node
	Admin  string `json:"admin"`
	Listen string `json:"listen"`
	Data   string `json:"data"`
}

// A Gate's HTTP is a URL, and its GRPC a host:port.
type Gate struct {
	Node
	HTTP  string `json:"http"`
	GRPC  string `json:"grpc"`
	Front bool   `json:"front,omitempty"` // it holds no quota; a region's fronts come after its other gates
}

// Open reads the description of the cluster in dir.
func Open(dir string) (*Cluster, error) {
	path := filepath.Join(dir, File)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no %s: run `tollgate-lab up --dir %s`, and wait until it is ready", path, dir)
	} else if err != nil {
		return nil, err
	}
	c := new(Cluster)
	if err := json.Unmarshal(b, c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Keepers lists the keepers of every region.
func (c *Cluster) Keepers() (all []Keeper) {
	for _, r := range c.Regions {
		all = append(all, r.Keepers...)
	}
	return all
}

// Gates lists the gates of every region.
func (c *Cluster) Gates() (all []Gate) {
	for _, r := range c.Regions {
		all = append(all, r.Gates...)
	}
	return all
}

// WaitReady returns once every gate has been seen to hold a lease.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, g := range c.Gates() {
		if err := AwaitReady(ctx, g.HTTP, 25*time.Millisecond); err != nil {
			return fmt.Errorf("%s is not ready: %w", g.Name, err)
		}
	}
	return nil
}

// URLs gives each node's address for /readyz and /metrics, by its name.
func (c *Cluster) URLs() map[string]string {
	urls := map[string]string{}
	for _, k := range c.Keepers() {
		urls[k.Name] = k.Admin
	}
	for _, g := range c.Gates() {
		urls[g.Name] = g.HTTP
	}
	return urls
}

// AwaitReady asks the node at a URL at intervals, until it passes /readyz or ctx ends.
func AwaitReady(ctx context.Context, url string, every time.Duration) error {
	for !ready(ctx, url) {
		if !clock.Sleep(ctx, every) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// Ready reports whether the gate holds a lease.
func (g Gate) Ready(ctx context.Context) bool { return ready(ctx, g.HTTP) }

func ready(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return false
	}
	req.Close = true
	resp, err := direct.Do(req)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// direct ignores any HTTP proxy in the environment.
var direct = &http.Client{Transport: &http.Transport{IdleConnTimeout: 10 * time.Second}}

// writeJSON replaces a file in one step, so that no reader sees half of it.
func writeJSON(path string, v any) error {
	b, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(b, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
