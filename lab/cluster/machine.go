package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/host"
)

// A Machine runs the nodes that one host has in a cluster from Configure.
type Machine struct {
	cluster   *Cluster
	processes []*process // keepers first
}

// Hosts lists every host that has a node.
func (c *Cluster) Hosts() (hosts []string) {
	for _, address := range c.URLs() {
		hosts = append(hosts, hostOf(address))
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func hostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return u.Hostname()
}

// Machine returns a host's part of the cluster, whose folder has been copied to dir. crashed is told of a node that ends by itself.
func (c *Cluster) Machine(dir, host, binary string, crashed func(error)) *Machine {
	m := &Machine{cluster: c}
	add := func(name, address string, role pki.Role) {
		if n := newNode(dir, name); hostOf(address) == host {
			m.processes = append(m.processes, &process{Node: n, role: role, data: n.file(dataFolder), binary: binary, crashed: crashed})
		}
	}
	for _, k := range c.Keepers() {
		add(k.Name, k.Admin, pki.Keeper)
	}
	for _, g := range c.Gates() {
		add(g.Name, g.HTTP, pki.Gate)
	}
	return m
}

func (m *Machine) with(role pki.Role) []*process {
	return slices.DeleteFunc(slices.Clone(m.processes), func(p *process) bool { return p.role != role })
}

// Disks gives the folder of each of its nodes of a role, by the node's name.
func (m *Machine) Disks(role pki.Role) map[string]string {
	disks := map[string]string{}
	for _, p := range m.with(role) {
		disks[p.Name] = p.data
	}
	return disks
}

// Start starts its nodes of a role, and returns once they are ready.
func (m *Machine) Start(ctx context.Context, role pki.Role) error {
	urls := m.cluster.URLs()
	return each(m.with(role), func(p *process) error {
		began := time.Now()
		if err := p.start(); err != nil {
			return err
		}
		defer func() { p.tookToBeReady.Store(int64(time.Since(began))) }()
		return AwaitReady(ctx, urls[p.Name], 100*time.Millisecond)
	})
}

// Stop stops its nodes of a role cleanly.
func (m *Machine) Stop(role pki.Role) error { return each(m.with(role), (*process).stop) }

// Kill ends whatever still runs.
func (m *Machine) Kill() { each(m.processes, (*process).kill) }

// Usage reports what its nodes have used. All must have been started.
func (m *Machine) Usage(context.Context) (u Usage, _ error) {
	meter := host.NewMeter()
	for _, p := range m.processes {
		u.Nodes = append(u.Nodes, p.usage(meter))
	}
	return u, nil
}

// ClearDisks deletes what its nodes stored in an earlier run. It refuses a disk that no run made.
func (m *Machine) ClearDisks() error {
	return each(m.processes, func(p *process) error {
		mark := filepath.Join(filepath.Dir(p.data), "played")
		_, noDisk := os.Stat(p.data)
		if _, noMark := os.Stat(mark); noDisk == nil && noMark != nil {
			return fmt.Errorf("%s holds data that no run left: use a new folder from `tollgate-lab configure`", p.data)
		}
		return errors.Join(os.RemoveAll(p.data), os.WriteFile(mark, nil, 0o644))
	})
}
