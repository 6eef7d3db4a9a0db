package run

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"sync"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/report"
)

// The tenant whose calls go through the Go client, and its key. They are not in the record, so the verifier does not judge them.
const libraryTenant, libraryKey = "lab-library", "lab-library-key"

// prepareLibrary puts that tenant, with limits of ten times what it will send.
func (o Options) prepareLibrary(ctx context.Context, perRegion int) error {
	changes := []*tollgatev1.Change{
		{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: libraryTenant, AllowByDefault: true}}},
		{Kind: &tollgatev1.Change_PutKey{PutKey: &tollgatev1.Key{Id: policy.HashKey([]byte(libraryKey)).String(), Tenant: libraryTenant}}},
	}
	for name, seconds := range map[string]int{"second": 1, "minute": 60, "day": 86400} {
		changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: &tollgatev1.Limit{
			Tenant: libraryTenant, Name: name, Limit: uint64(10 * perRegion * len(o.Cluster.Regions) * seconds), WindowSeconds: uint32(seconds),
		}}})
	}
	admin := o.Cluster.Admin(o.Cluster.Keepers()[0])
	saved, err := cluster.Ask(ctx, admin.Apply, &tollgatev1.ApplyRequest{Id: rand.Text(), Changes: changes})
	if err == nil {
		_, err = cluster.Ask(ctx, admin.Enforce, &tollgatev1.EnforceRequest{Version: saved.Version})
	}
	return err
}

// callThroughLibrary sends calls as a user's service would: through package client, which lists the gates of one
// region and moves on from one that fails. The generator cannot tell whether such a service loses a call, since it
// never sends one twice, and sends extra ones to gates that it knows to be down.
func (o Options) callThroughLibrary(ctx context.Context, job load.Job) *report.LibraryCalls {
	var mu sync.Mutex // guards calls
	calls := new(report.LibraryCalls)
	var regions sync.WaitGroup
	for _, r := range o.Cluster.Regions {
		regions.Go(func() {
			callRegion(ctx, job, r, func(failure string) {
				mu.Lock()
				defer mu.Unlock()
				const mostTold = 20
				if calls.Sent++; failure != "" {
					if calls.Failed++; calls.Failed <= mostTold {
						o.say("%7.1fs  a call through the library in %s failed: %s", time.Duration(record.Now()-job.Start).Seconds(), r.Name, failure)
					}
				}
			})
		})
	}
	regions.Wait()
	return calls
}

// callRegion tells done of every call, with why it was not allowed, if it was not.
func callRegion(ctx context.Context, job load.Job, r cluster.Region, done func(failure string)) {
	var cfg client.Config
	for _, g := range r.Gates {
		cfg.Gates = append(cfg.Gates, client.Gate{GRPC: g.GRPC})
	}
	c, err := client.New(cfg)
	if err != nil {
		done(err.Error())
		return
	}
	defer c.Close()
	var open sync.WaitGroup // the client's timeouts bound these
	defer open.Wait()
	gap, end := int64(time.Second)/int64(job.Scenario.Clients.Library), job.Start+int64(job.Scenario.Duration)
	for at := job.Start; at < end && load.SleepUntil(ctx, at) == nil; at += gap {
		open.Go(func() {
			switch a, err := c.Check(ctx, client.Call{Key: libraryKey, Method: "GET", URI: "/", IP: netip.MustParseAddr("192.0.2.1")}); {
			case err != nil:
				done(err.Error())
			case !a.Allowed():
				done(fmt.Sprint(a.Reason))
			default:
				done("")
			}
		})
	}
}
