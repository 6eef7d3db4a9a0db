package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/archive"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// ListUsage counts a tenant's calls, or every tenant's, by period.
func (s *Service) ListUsage(ctx context.Context, req *connect.Request[v1.ListUsageRequest]) (*connect.Response[v1.ListUsageResponse], error) {
	who := callerOf(ctx)
	q, from, err := usageQuery(who, req.Msg)
	if err != nil {
		return nil, err
	}
	if req.Msg.PageToken == "" && q.Tenant != "" { // the tenant may have been put a moment ago
		if err := s.prove(ctx); err != nil {
			return nil, err
		}
	}
	losses := s.Archive.Losses()
	silent, err := s.awaitArchive(ctx)
	if err != nil {
		return nil, err
	}
	r := new(v1.ListUsageResponse)
	if who.role != roleTenant {
		r.SilentKeepers = silent
	}
	return respond(r, s.scan(ctx, func(v *store.View) (err error) {
		if q.Tenant != "" && v.Tenant(q.Tenant) == nil {
			return errNoTenant(q.Tenant)
		}
		var next *archive.Cursor
		if r.Usage, next, err = s.Archive.Usage(ctx, q, from); next != nil {
			r.NextPageToken = fmt.Sprintf(usageToken, next.Start, next.Shard)
		}
		if err == nil && s.Archive.Losses() != losses {
			return failure(connect.CodeUnavailable, "%s has just found a file of usage damaged, and is copying it again: ask again", s.Keeper.Name)
		}
		return err
	}))
}

const usageToken = "%d-%d"

func usageQuery(who caller, req *v1.ListUsageRequest) (q archive.Query, from archive.Cursor, err error) {
	q = archive.Query{Period: req.Period, From: req.From.AsTime(), To: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	if req.To != nil {
		q.To = req.To.AsTime()
	}
	if !q.From.Before(q.To) {
		return q, from, invalid("to: give a time after from")
	} else if v1.UsagePeriod_name[int32(q.Period)] == "" {
		return q, from, invalid("period: write USAGE_PERIOD_HOUR, USAGE_PERIOD_DAY or USAGE_PERIOD_MONTH")
	}
	if _, err := fmt.Sscanf(req.PageToken, usageToken, &from.Start, &from.Shard); err != nil && req.PageToken != "" {
		return q, from, invalid("pageToken: give the nextPageToken of the page before")
	}
	q.Tenant, err = who.tenantToRead(req.Tenant)
	return q, from, err
}

// awaitArchive fails unless this keeper has the usage that a majority of regions has, since a bill must not be made from a part.
func (s *Service) awaitArchive(ctx context.Context) (silent []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout/2)
	defer cancel()
	for {
		if silent, majority := s.Archive.Silent(); majority {
			return silent, nil
		} else if !clock.Sleep(ctx, 50*time.Millisecond) {
			return nil, failure(connect.CodeUnavailable, "%s is still copying usage from the other keepers, or cannot reach them: ask another keeper", s.Keeper.Name)
		}
	}
}

// Traffic tells what each region is deciding now, and which tenants are refused most.
func (s *Service) Traffic(ctx context.Context, _ *connect.Request[v1.TrafficRequest]) (*connect.Response[v1.TrafficResponse], error) {
	return respond(archive.Traffic(s.Cluster.AllActivity(ctx)), nil)
}

// addLastUse says when keys were last used. A key can be looked up, and so revoked, even if that cannot be read.
func (s *Service) addLastUse(keys ...*v1.KeyInfo) {
	for _, k := range keys {
		id, _ := policy.ParseKeyID(k.GetKey().GetId())
		if day, used, err := s.Archive.LastUse(id); used && err == nil {
			k.LastUsed = timestamppb.New(day.Start())
		}
	}
}
