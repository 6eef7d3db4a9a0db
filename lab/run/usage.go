package run

import (
	"context"
	"fmt"
	"reflect"
	"sync"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/record"
)

// A call must show in usage within usageDeadline. The lab stops waiting sooner if nothing has changed
// for usageQuiet, which is longer than a gate and then a keeper ever pause.
const usageDeadline, usageQuiet = 3 * time.Minute, 50 * time.Second

// billEvery is the pause between two bills that are read during a run.
const billEvery = 5 * time.Second

// watchBills asks each keeper in turn for a bill. The function that it returns ends that, and returns those that succeeded.
func (o Options) watchBills(ctx context.Context) func() []record.Bill {
	ctx, stop := context.WithCancel(ctx)
	var bills []record.Bill
	var watching sync.WaitGroup
	watching.Go(func() {
		for i, keepers := 0, o.Cluster.Keepers(); load.SleepUntil(ctx, record.Now()+int64(billEvery)) == nil; i++ {
			k, sent := keepers[i%len(keepers)], record.Now()
			asking, cancel := context.WithTimeout(ctx, 2*billEvery)
			if calls, err := o.export(asking, k, tollgatev1.UsagePeriod_USAGE_PERIOD_DAY); err == nil {
				bills = append(bills, record.Bill{Source: k.Name, Sent: sent, Got: record.Now(), Calls: calls})
			}
			cancel()
		}
	})
	return func() []record.Bill { stop(); watching.Wait(); return bills }
}

// recordUsage waits for usage to settle, and records what every keeper says of it.
func (o Options) recordUsage(ctx context.Context, bills func() []record.Bill) error {
	o.say("waiting for usage to settle")
	var last record.Usage
	for began, changed := time.Now(), time.Now(); ; {
		now, err := o.askUsage(ctx)
		if err != nil || !reflect.DeepEqual(now, last) {
			last, changed = now, time.Now()
		}
		if late := time.Since(began) > usageDeadline; late && err != nil {
			return err
		} else if late || time.Since(changed) > usageQuiet {
			o.say("usage last changed %v after the traffic", changed.Sub(began).Round(time.Second))
			return record.WriteUsage(o.path(recordDir), last, bills()...)
		}
		if err := load.SleepUntil(ctx, record.Now()+int64(5*time.Second)); err != nil {
			return err
		}
	}
}

func (o Options) askUsage(ctx context.Context) (record.Usage, error) {
	all := record.Usage{}
	for _, k := range o.Cluster.ActiveKeepers(ctx) {
		for by, period := range map[string]tollgatev1.UsagePeriod{"hour": tollgatev1.UsagePeriod_USAGE_PERIOD_HOUR, "day": tollgatev1.UsagePeriod_USAGE_PERIOD_DAY} {
			sums, err := o.export(ctx, k, period)
			if err != nil {
				return nil, fmt.Errorf("ask %s for usage: %w", k.Name, err)
			}
			all[k.Name+" by "+by] = sums
		}
	}
	return all, nil
}

func (o Options) export(ctx context.Context, k cluster.Keeper, period tollgatev1.UsagePeriod) (map[string]record.Counts, error) {
	// Asked first, since a keeper can be upgraded at any moment, and a cluster's format never falls.
	status, err := o.Cluster.Admin(k).Status(ctx, connect.NewRequest(new(tollgatev1.StatusRequest)))
	if err != nil {
		return nil, err
	}
	sums := map[string]record.Counts{}
	for token, more := "", true; more; more = token != "" {
		page, err := o.Cluster.Admin(k).ListUsage(ctx, connect.NewRequest(&tollgatev1.ListUsageRequest{Period: period, PageToken: token}))
		if err != nil {
			return nil, err
		}
		for _, u := range page.Msg.Usage {
			row := record.Counts{u.Allowed, u.Denied, u.Limited, unitsIn(u, status.Msg.Format), u.Meters[record.MeterNames[0]], u.Meters[record.MeterNames[1]]}
			sums[u.Tenant] = sums[u.Tenant].Plus(row)
		}
		token = page.Msg.NextPageToken
	}
	return sums, nil
}

// unitsIn stands in for the units that a keeper of the release before does not give. From format 9 on, every keeper must give them.
func unitsIn(row *tollgatev1.Usage, format uint32) uint64 {
	if format < 9 && row.Units == 0 {
		return row.Allowed
	}
	return row.Units
}
