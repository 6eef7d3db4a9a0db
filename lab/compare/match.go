package compare

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/procfs"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/port"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/report"
	"github.com/tollgate/tollgate/lab/wan"
)

// A rival is a server to compare with.
type rival interface {
	fmt.Stringer
	// start returns once it is ready, with the address at which each region asks.
	start(context.Context, *match) (addresses []string, err error)
}

// A match is one rival's run. Its Record is also the folder for the rival's files.
type match struct {
	load.Job
	keys      keys
	processes []*exec.Cmd
	ended     chan error // why the first of them did
}

func (m *match) play(ctx context.Context, r rival) (Row, error) {
	m.ended = make(chan error, 1)
	defer m.stop()
	if err := errors.Join(os.RemoveAll(m.Record), os.MkdirAll(m.Record, 0o755)); err != nil {
		return Row{}, err
	}
	addresses, err := r.start(ctx, m)
	if err != nil {
		return Row{}, err
	}
	m.Cluster = new(cluster.Cluster)
	for i, region := range wan.Regions {
		gate := cluster.Gate{Node: cluster.Node{Name: region + "/rival"}, HTTP: "http://" + addresses[i%len(addresses)]}
		m.Cluster.Regions = append(m.Cluster.Regions, cluster.Region{Name: region, Gates: []cluster.Gate{gate}})
	}
	m.Start = record.Now() + int64(time.Second)
	driver, err := load.NewDriver(m.Job)
	if err != nil {
		return Row{}, err
	}
	defer load.HoldCollector()()
	before := m.cpu()
	_, err = driver.Drive(ctx)
	row := Row{Name: r.String(), Keys: m.keys.count(), Cores: (m.cpu() - before) / m.Scenario.Duration.Seconds()}
	if err := errors.Join(err, driver.Close()); err != nil {
		return row, err
	}
	return row, m.judge(&row)
}

// judge counts the answers, and checks each: a key that is good is allowed or limited, and if
// allowed then as its own tenant's; any other is denied. A rival that holds no keys allows all.
func (m *match) judge(row *Row) error {
	blocks, err := record.ListBlocks(m.Record)
	var regions []*hdrhistogram.Histogram
	for range wan.Regions {
		regions = append(regions, hdrhistogram.New(1, report.Late*1e6, 2))
	}
	for _, b := range blocks {
		err = errors.Join(err, b.Each(func(c *record.Call) {
			micros := int64(report.Late * 1e6)
			if c.Status != 0 {
				micros = (c.Answered - c.Scheduled) / 1e3
				row.count(c, m.keys.tenant(c.Key))
			}
			regions[c.Gate].RecordValue(micros) // in range, since calls are given up
		}))
	}
	row.Limited, row.Rate = row.Limited/row.Rate, row.Rate/m.Scenario.Duration.Seconds()
	for _, h := range regions {
		at := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1e6 }
		row.P50, row.P99, row.P999 = max(row.P50, at(50)), max(row.P99, at(99)), max(row.P999, at(99.9))
	}
	return err
}

func (r *Row) count(c *record.Call, tenant string) {
	r.Rate++
	switch {
	case c.Status == http.StatusOK && (r.Keys == 0 || tenant != "" && c.Tenant == record.DigestOf(tenant)):
	case c.Status == http.StatusUnauthorized && tenant == "":
	case c.Status == http.StatusTooManyRequests && tenant != "":
		r.Limited++
	case r.Fault == nil:
		r.Fault = fmt.Errorf("key %d, of tenant %q, was wrongly answered %d", c.Key, tenant, c.Status)
	}
}

// limit is what the rivals allow each tenant in a second, of the calls of some regions. They have
// one for all, and it is a little under what the busiest sends, to show that they do count.
func (m *match) limit(regions ...string) int {
	return 1 + int(0.9*m.Data.Share(0)*m.Scenario.Traffic.Peak(regions...))
}

// program finds one, even where Debian keeps it from the path of users.
func program(name string) (string, error) {
	for _, place := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(place); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("%s is not installed: use `make compare`, which installs it", name)
}

// spawn starts a process that ends with the match, and its children with it.
func (m *match) spawn(cmd *exec.Cmd) error {
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		return err
	}
	m.processes = append(m.processes, cmd)
	go func() {
		select {
		case m.ended <- fmt.Errorf("%s ended: %w", cmd.Path, cmd.Wait()):
		default:
		}
	}()
	return nil
}

func (m *match) stop() {
	for _, cmd := range m.processes {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // it may have ended
	}
}

// cpu is the seconds that the match's processes have used.
func (m *match) cpu() (seconds float64) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		if err == nil && slices.ContainsFunc(m.processes, func(cmd *exec.Cmd) bool { return cmd.Process.Pid == stat.PGRP }) {
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

// await dials until a process listens, or any has ended.
func (m *match) await(ctx context.Context, address string) (net.Conn, error) {
	for {
		if conn, err := net.Dial("tcp", address); err == nil {
			return conn, nil
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case err := <-m.ended:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func reserve(n int) (addresses []string, release func(), err error) {
	var ports []port.Port
	release = func() {
		for _, p := range ports {
			p.Release()
		}
	}
	for range n {
		p, err := port.Reserve("")
		if err != nil {
			release()
			return nil, nil, err
		}
		ports, addresses = append(ports, p), append(addresses, p.Address())
	}
	return addresses, release, nil
}

// settle waits until the processes have nothing left to do, so that no start-up is counted.
func (m *match) settle(ctx context.Context) error {
	for before := -1.0; m.cpu()-before > 0.1; {
		before = m.cpu()
		if err := load.SleepUntil(ctx, record.Now()+int64(time.Second)); err != nil {
			return err
		}
	}
	return nil
}
