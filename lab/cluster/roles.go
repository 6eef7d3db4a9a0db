package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Role is a node's part in its region's quota. As a target it follows the region, as in us-east/bank.
type Role string

const (
	Bank      Role = "bank"
	Backup    Role = "backup"     // a gate if one is, and otherwise a keeper
	OtherGate Role = "other-gate" // neither of those
)

// cutRole splits a target that names a role.
func cutRole(target string) (region string, role Role, ok bool) {
	region, name, _ := strings.Cut(target, "/")
	return region, Role(name), slices.Contains([]Role{Bank, Backup, OtherGate}, Role(name))
}

// NodeWithRole names a node of a region that says that it has a role. It waits a few seconds for one, since a role may be changing hands.
func (c *Cluster) NodeWithRole(ctx context.Context, region string, role Role) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for {
		if name := c.askForRole(ctx, region, role); name != "" {
			return name, nil
		}
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			return "", fmt.Errorf("no node of %s says that it is the %s (is the region up, with enough gates?)", region, role)
		}
	}
}

func (c *Cluster) askForRole(ctx context.Context, region string, role Role) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // a node may be paused
	defer cancel()
	var names []string // gates first
	for _, g := range c.Gates() {
		names = append(names, g.Name)
	}
	for _, k := range c.Keepers() {
		if role != OtherGate {
			names = append(names, k.Name)
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return pki.Region(name) != region })
	roles, urls := make([]Role, len(names)), c.URLs()
	var all sync.WaitGroup
	for i, name := range names {
		all.Go(func() { roles[i] = roleAt(ctx, urls[name]) })
	}
	all.Wait()
	if i := slices.Index(roles, role); i >= 0 {
		return names[i]
	}
	return ""
}

// roleAt returns no role for a node that does not answer.
func roleAt(ctx context.Context, url string) Role {
	metrics := map[string]float64{}
	scrape(ctx, url+"/metrics", metrics)
	for _, role := range []Role{Bank, Backup} {
		if has, found := metrics[fmt.Sprintf("tollgate_quota_role{role=%q}", role)]; !found {
			return ""
		} else if has == 1 {
			return role
		}
	}
	return OtherGate
}
