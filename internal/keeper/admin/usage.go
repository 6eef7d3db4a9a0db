package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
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
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(usageWait); ; {
		page, doubt, err := s.usagePage(ctx, q, from, req.Msg.AllowPartial)
		if len(page.GetMissing()) > 0 && who.role == roleTenant {
			page.Missing = []string{"the last counts of a region"}
		}
		switch {
		case err != nil:
			return nil, err
		case doubt == nil:
			return respond(page, nil)
		case page != nil && req.Msg.AllowPartial:
			page.Partial = true
			if who.role != roleTenant {
				page.SilentKeepers = doubt.Silent
			}
			return respond(page, nil)
		case time.Now().Before(deadline) && clock.Sleep(ctx, 100*time.Millisecond):
		case who.role == roleTenant: // who is not told the names of nodes
			return nil, failure(connect.CodeUnavailable, "some counts of usage may be missing: ask again later, or ask for a partial answer")
		default:
			return nil, failure(connect.CodeUnavailable, "some counts of usage may be missing at %s, since %s. Ask again once that is mended, or ask for a partial answer", s.Keeper.Name, doubt.Why)
		}
	}
}

// usageWait is how long a request waits for a doubt to pass. Most are over within a round trip or two.
const usageWait = majorityTimeout / 2

// usagePage returns a page, and the reason to think it short if there is one. There may be no page beside a doubt.
func (s *Service) usagePage(ctx context.Context, q archive.Query, from archive.Cursor, allowPartial bool) (page *v1.ListUsageResponse, doubt *archive.Doubt, err error) {
	err = s.scan(ctx, func(v *store.View) error {
		if q.Tenant != "" && v.Tenant(q.Tenant) == nil {
			return errNoTenant(q.Tenant)
		}
		losses := s.Archive.Losses()
		if doubt = s.Archive.Doubt(v, q); doubt != nil && !allowPartial {
			return nil
		}
		rows, next, err := s.Archive.Usage(ctx, q, from)
		if s.Archive.Losses() != losses {
			doubt = &archive.Doubt{Why: "a file has just been found damaged, and is being copied again"}
			return nil
		}
		if page = (&v1.ListUsageResponse{Usage: rows, Missing: abridged(archive.GivenUp(v, q))}); next != nil {
			page.NextPageToken = fmt.Sprintf(usageToken, next.Start, next.Shard)
		}
		for _, hour := range archive.CrashHours(v, q) {
			page.CrashHours = append(page.CrashHours, timestamppb.New(hour.Start()))
		}
		return err
	})
	return page, doubt, err
}

// gateSilentAfter is over twice the longest pause between a running gate's asks.
const gateSilentAfter = 5 * time.Second

// WriteOffUsage gives up whatever some periods' bills are waiting for. If it comes back after all, it counts again.
func (s *Service) WriteOffUsage(ctx context.Context, req *connect.Request[v1.WriteOffUsageRequest]) (*connect.Response[v1.WriteOffUsageResponse], error) {
	from, to := req.Msg.From.AsTime(), req.Msg.To.AsTime()
	if req.Msg.From == nil || req.Msg.To == nil || !from.Before(to) {
		return nil, invalid("from and to: give both, and to after from")
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	gates := s.Cluster.Status(ctx).Gates
	isHeard := func(name string) bool {
		return slices.ContainsFunc(gates, func(g *v1.GateStatus) bool { return g.Name == name && g.HeardMs < gateSilentAfter.Milliseconds() })
	}
	var command *nodev1.UsageCommand
	var leftOut error
	r := new(v1.WriteOffUsageResponse)
	err := s.scan(ctx, func(v *store.View) (err error) {
		if command, r.WrittenOff, err = s.Archive.WriteOff(v, from, to); errors.Is(err, archive.ErrLeftOut) {
			leftOut = err
		} else if err != nil {
			return failure(connect.CodeUnavailable, "%s %w", s.Keeper.Name, err)
		} else {
			leftOut = s.Archive.TooSoonFor(v, from, to, isHeard)
		}
		return nil
	})
	if err == nil && len(r.WrittenOff) > 0 {
		_, err = s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Usage{Usage: command}})
	}
	switch {
	case err != nil || leftOut == nil:
		return respond(r, err)
	case len(r.WrittenOff) > 0: // a refusal would say that nothing has changed
		return nil, failure(connect.CodeUnavailable, "the rest is written off, but %w", leftOut)
	}
	return nil, failure(connect.CodeFailedPrecondition, "%w", leftOut)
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

// Traffic tells what each region is deciding now, and which tenants are refused most.
func (s *Service) Traffic(ctx context.Context, _ *connect.Request[v1.TrafficRequest]) (*connect.Response[v1.TrafficResponse], error) {
	return respond(archive.Traffic(s.Cluster.AllActivity(ctx)), nil)
}

// addLastUse says when keys were last used. A key can be looked up, and so revoked, even if that cannot be read.
func (s *Service) addLastUse(keys ...*v1.KeyInfo) {
	queries := make([]archive.UseQuery, len(keys))
	for i, k := range keys {
		queries[i].ID, _ = policy.ParseKeyID(k.GetKey().GetId())
		queries[i].Created = k.GetCreatedAt().AsTime()
	}
	s.Archive.FindLastUses(queries)
	for i, q := range queries {
		if keys[i].LastUseUnknown = q.Err != nil; q.Used && q.Err == nil {
			keys[i].LastUsed = timestamppb.New(q.Day.Start())
		}
	}
}
