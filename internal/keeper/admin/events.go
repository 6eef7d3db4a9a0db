package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// eventsWait is how long a request waits for an event. Clients try another keeper after 3 s.
	eventsWait = 2 * time.Second
	// lookForEvents is how often it then looks, so that a busy stream does not wake every reader for every event.
	lookForEvents = 50 * time.Millisecond
)

// ListEvents reads the stream of events.
func (s *Service) ListEvents(ctx context.Context, req *connect.Request[v1.ListEventsRequest]) (*connect.Response[v1.ListEventsResponse], error) {
	r, deadline := req.Msg, time.Now().Add(eventsWait)
	tenant, err := callerOf(ctx).tenantToRead(r.Tenant)
	if err = cmp.Or(err, checkKinds("kinds", r.Kinds)); err != nil {
		return nil, err
	} else if r.FromNow && r.After != "" {
		return nil, invalid("fromNow: it takes the place of after, so leave one out")
	}
	if err := s.prove(ctx); err != nil { // so that this keeper has every event that another has shown
		return nil, err
	}
	query := store.EventQuery{After: r.After, FromNow: r.FromNow, Tenant: tenant, Kinds: r.Kinds, Size: callerOf(ctx).pageSize(r.PageSize)}
	for {
		var page *v1.ListEventsResponse
		seen := s.Store.LastEvent()
		err := s.scan(ctx, func(v *store.View) (err error) {
			if tenant != "" && v.Tenant(tenant) == nil {
				return errNoTenant(tenant)
			}
			page, err = shownEvents(v, query)
			return explainCursor(err)
		})
		if err != nil || len(page.Events) > 0 || page.More || !r.Wait || !s.awaitEvent(ctx, seen, deadline) {
			return respond(page, err)
		}
		query.After, query.FromNow = page.Cursor, false
	}
}

// shownEvents is View.Events, with nothing secret in it.
func shownEvents(v *store.View, q store.EventQuery) (*v1.ListEventsResponse, error) {
	page, err := v.Events(q)
	for _, e := range page.GetEvents() {
		for _, c := range slices.Concat(e.Changes, e.Replaced) {
			hideSecretKeys(c.GetPutIssuer())
		}
	}
	return page, err
}

// awaitEvent reports whether an event later than one has come in time.
func (s *Service) awaitEvent(ctx context.Context, seen uint64, deadline time.Time) bool {
	for time.Until(deadline) > 0 && clock.Sleep(ctx, lookForEvents) {
		if s.Store.LastEvent() != seen {
			return true
		}
	}
	return false
}

func explainCursor(err error) error {
	switch {
	case errors.Is(err, store.ErrNotACursor):
		return invalid("after: %w", err)
	case errors.Is(err, store.ErrTrimmed), errors.Is(err, store.ErrRestored):
		return failure(connect.CodeOutOfRange, "%w: begin again with no cursor, at the oldest event that is kept", err)
	}
	return err
}

func checkKinds(field string, kinds []string) error {
	if len(kinds) > len(store.EventKinds) || slices.ContainsFunc(kinds, func(kind string) bool { return !slices.Contains(store.EventKinds, kind) }) {
		return invalid("%s: write some of %s", field, strings.Join(store.EventKinds, ", "))
	}
	return nil
}
