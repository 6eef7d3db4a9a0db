package admin

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Anybody can have a call refused, so refusals reach the log only as counts. Each caller has a count of its own, and all
// strangers share one. A caller's first refusal is told at once, and later ones at longer and longer intervals.

const (
	tellRefusalsEvery = 500 * time.Millisecond
	longestQuiet      = time.Minute
	// mostRefused operators have counts of their own at once, and as many tenants' tokens. The rest of each kind share one.
	mostRefused = 50
	// mostListed bounds an event's methods, and its addresses.
	mostListed = 8
)

type refusedCaller struct {
	actor, tenant string
	code          connect.Code
}

type refusalCount struct {
	event *v1.Event // nil if no call has been refused since the last was taken
	due   time.Time
	quiet time.Duration // for which the next event is held back
}

type refusalTally struct {
	mu     sync.Mutex // guards the rest
	counts map[refusedCaller]*refusalCount
	sizes  map[bool]int // how many of the counts are tenants', and how many are not
}

// add counts a call. It keeps nothing that the caller has written.
func (t *refusalTally) add(who refusedCaller, method, address string, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts, t.sizes = map[refusedCaller]*refusalCount{}, map[bool]int{}
	}
	if t.counts[who] == nil && t.sizes[who.tenant != ""] >= mostRefused && who.actor != unknownActor {
		who.actor, who.tenant = "others", ""
	}
	c := t.counts[who]
	if c == nil {
		c = &refusalCount{quiet: time.Second}
		t.counts[who] = c
		t.sizes[who.tenant != ""]++
	}
	if c.event == nil {
		c.event = &v1.Event{Time: timestamppb.New(now), Actor: who.actor, Tenant: who.tenant, Code: who.code.String()}
	}
	c.event.Calls++
	c.event.Methods, c.event.Addresses = listing(c.event.Methods, method), listing(c.event.Addresses, address)
}

func listing(list []string, item string) []string {
	if item == "" || len(list) == mostListed || slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// take returns the events that are due, or all that there are, and forgets the callers that have stopped.
func (t *refusalTally) take(now time.Time, all bool) (events []*v1.Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for who, c := range t.counts {
		if c.event != nil && (all || !now.Before(c.due)) {
			c.event.Summary = "1 admin call was refused"
			if c.event.Calls > 1 {
				c.event.Summary = fmt.Sprintf("%d admin calls were refused", c.event.Calls)
			}
			events = append(events, c.event)
			c.event, c.due, c.quiet = nil, now.Add(c.quiet), min(2*c.quiet, longestQuiet)
		} else if c.event == nil && now.Sub(c.due) > longestQuiet {
			delete(t.counts, who)
			t.sizes[who.tenant != ""]--
		}
	}
	slices.SortFunc(events, func(a, b *v1.Event) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	return events
}

const unknownActor = "unknown"

// noteRefusal counts a call if it failed for want of a valid token, or of a role.
func (s *Service) noteRefusal(who caller, procedure, from string, err error) {
	code := connect.CodeOf(err)
	if code != connect.CodeUnauthenticated && code != connect.CodePermissionDenied {
		return
	}
	var method string
	name := protoreflect.Name(strings.TrimPrefix(procedure, "/"+rpc.AdminServiceName+"/"))
	if m := v1.File_tollgate_v1_admin_proto.Services().ByName("AdminService").Methods().ByName(name); m != nil {
		method = string(m.Name())
	}
	host, _, _ := net.SplitHostPort(from)
	s.refused.add(refusedCaller{cmp.Or(who.actor, unknownActor), who.tenant, code}, method, host, time.Now())
}

// notingRefusals is the interceptor that calls noteRefusal.
func (s *Service) notingRefusals(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		s.noteRefusal(callerOf(ctx), req.Spec().Procedure, req.Peer().Addr, err)
		return res, err
	}
}

// TellOfRefusals puts the counts in the log until ctx ends. While the log takes none, calls add to the next.
func (s *Service) TellOfRefusals(ctx context.Context) {
	for clock.Sleep(ctx, tellRefusalsEvery) {
		if s.isCurrent() {
			s.tellOfRefusals(ctx, false)
		}
	}
}

// FinishRefusals puts in the log the counts that are being held back, as the keeper stops.
func (s *Service) FinishRefusals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	s.tellOfRefusals(ctx, true)
}

func (s *Service) tellOfRefusals(ctx context.Context, all bool) {
	events := s.refused.take(time.Now(), all)
	if len(events) == 0 {
		return
	}
	payload, err := proto.Marshal(eventsCommand(&nodev1.EventsCommand{Refusals: events}))
	if err != nil {
		s.Logger.Warn("refused admin calls will have no event", "error", err)
		return
	}
	for { // the log may have no room
		if pending, err := s.Log.Submit(payload); err == nil {
			_, _ = pending.Wait(ctx) // the log keeps trying, so to send it again would count the calls twice
			return
		} else if !clock.Sleep(ctx, tellRefusalsEvery) {
			return
		}
	}
}
