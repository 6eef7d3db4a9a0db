package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

// A Seeder puts a scenario's data into a cluster, through the public API.
type Seeder struct {
	Scenario *scenario.Scenario
	Data     *data.Set
	Cluster  *cluster.Cluster
	Used     bool // see record.Setup
	// Step announces a long step, and returns the function that counts its progress.
	Step func(name string, total int) (advance func(n int))
	// Bystanders is set by Policy.
	Bystanders Bystanders

	version highest
	batches atomic.Int64
}

// SeedName is the name of the events that Sessions records.
const SeedName = "seed"

// Policy puts the tenants, the rules and the keys.
func (s *Seeder) Policy(ctx context.Context) error {
	old, err := cluster.Ask(ctx, s.Cluster.Admin(s.Cluster.Keepers()[0]).ListTenants, &tollgatev1.ListTenantsRequest{Prefix: s.Data.Prefix()})
	if err != nil {
		return fmt.Errorf("asking the cluster for its tenants: %w", err)
	}
	if len(old.Tenants) > 0 {
		return fmt.Errorf("the cluster has already had a run with seed %d, which changed its data: choose another seed", s.Data.Seed)
	}
	var revocations record.Edits
	keys := s.Data.Keys()
	for _, r := range keys {
		for key := r.First; r.Revoked && key < r.First+r.Count; key++ {
			revocations = append(revocations, revoke(s.Data.Seed, key))
		}
	}
	if err := s.apply(ctx, "tenants", s.Data.Tenants()); err != nil {
		return err
	}
	if err := s.apply(ctx, "rules", s.Data.Rules()); err != nil {
		return err
	}
	stop := s.standBy(ctx)
	err = s.importKeys(ctx, keys)
	if s.Bystanders = stop(); err != nil {
		return fmt.Errorf("importing keys: %w", err)
	}
	return s.apply(ctx, "revocations", revocations)
}

// Finish puts the limits, which unlike the rest depend on the traffic. Once
// every gate has all of the data, it begins the record in dir.
func (s *Seeder) Finish(ctx context.Context, dir string, clockError time.Duration) error {
	plans, limits := s.Data.Plans(), s.Data.Limits()
	if len(plans) > 0 {
		if err := s.apply(ctx, "plans", plans); err != nil {
			return err
		}
	}
	if err := s.apply(ctx, "limits", append(limits, data.BlockRule(true))); err != nil { // never nothing, so that a version comes back
		return err
	}
	var keyless record.Edits
	var callers []record.Caller
	if k := s.Data.Keyless; k != nil {
		keyless, callers = k.Policy(), k.Callers
		if err := s.apply(ctx, "issuers", keyless); err != nil {
			return err
		}
	}
	setup := &record.Setup{
		Seed: s.Data.Seed, ClockError: clockError, Used: s.Used, Version: s.version.Load(),
		Policy: slices.Concat(s.Data.Tenants(), s.Data.Rules(), plans, limits, keyless), Keys: s.Data.Keys(), Attrs: data.Attrs, Callers: callers,
	}
	for _, shape := range s.Data.Shapes {
		setup.Routes, setup.Addresses = append(setup.Routes, shape.Route), append(setup.Addresses, shape.Address)
	}
	for _, g := range s.Cluster.Gates() {
		setup.Gates = append(setup.Gates, g.Name)
	}
	return errors.Join(s.await(ctx), record.WriteSetup(dir, setup))
}

// persist tries something until it works, for as long as a sound cluster could need.
func persist(ctx context.Context, try func() (again bool, err error)) error {
	for deadline := time.Now().Add(cluster.Patience); ; {
		again, err := try()
		if err == nil || !again || time.Now().After(deadline) || !clock.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (s *Seeder) apply(ctx context.Context, what string, edits record.Edits) error {
	advance := s.Step(what, len(edits))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(8)
	for part := range slices.Chunk(edits, 2000) {
		c := record.Change{ID: fmt.Sprintf("lab%d-%s-%d", s.Scenario.Seed, what, s.batches.Add(1)), Edits: part}
		all.Go(func() error {
			defer advance(len(part))
			return persist(ctx, func() (bool, error) {
				a, err := attempt(ctx, s.Cluster, s.Cluster.Keepers()[0], c, 30*time.Second)
				s.version.raise(a.Version)
				return a.Outcome == record.Unknown, err
			})
		})
	}
	if err := all.Wait(); err != nil {
		return fmt.Errorf("putting %s: %w", what, err)
	}
	return nil
}

func (s *Seeder) importKeys(ctx context.Context, ranges []record.KeyRange) error {
	last := ranges[len(ranges)-1]
	total, saved := last.First+last.Count, uint32(0)
	advance := s.Step("keys", int(total))
	for saved < total {
		before := saved
		err := persist(ctx, func() (bool, error) {
			err := s.importFrom(ctx, ranges, saved, total, func(r *tollgatev1.ImportResponse) {
				advance(int(r.Saved) - int(saved))
				saved = uint32(r.Saved)
				s.version.raise(r.Version)
			})
			if saved > before {
				return false, nil // it got somewhere, and so has earned more patience
			}
			return connect.CodeOf(err) == connect.CodeUnavailable, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// importFrom streams the keys from an index on. A key's index is its offset in the import.
func (s *Seeder) importFrom(ctx context.Context, ranges []record.KeyRange, from, total uint32, saved func(*tollgatev1.ImportResponse)) error {
	const batch = 20_000
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := s.Cluster.Admin(s.Cluster.Keepers()[0]).Import(ctx)
	go func() {
		defer stream.CloseRequest()
		for at := from; at < total && stream.Send(s.keyBatch(ranges, at, min(at+batch, total))) == nil; at += batch {
		}
	}()
	for {
		r, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		if saved(r); r.Saved >= uint64(total) {
			return nil
		}
	}
}

func (s *Seeder) keyBatch(ranges []record.KeyRange, from, to uint32) *tollgatev1.ImportRequest {
	req := &tollgatev1.ImportRequest{Id: s.Data.Prefix() + "keys", Offset: uint64(from)}
	i, _ := slices.BinarySearchFunc(ranges, from, func(r record.KeyRange, key uint32) int { return int(r.First+r.Count) - 1 - int(key) })
	var buf [record.KeyLength]byte
	for key := from; key < to; i++ {
		r := ranges[i]
		for ; key < min(to, r.First+r.Count); key++ {
			sum := sha256.Sum256(record.AppendKey(buf[:0], s.Data.Seed, key))
			req.KeyIds = append(req.KeyIds, sum[:16]...)
			req.KeyProfiles = append(req.KeyProfiles, uint32(len(req.Profiles)))
			req.KeyExpiries = append(req.KeyExpiries, uint32(r.Expires))
		}
		req.Profiles = append(req.Profiles, &tollgatev1.KeyProfile{Tenant: r.Tenant, Scopes: r.Scopes})
	}
	return req
}

// SeededTTL is how long the sessions made before a run live, so that saved data keeps for a while.
const SeededTTL = 7 * 24 * time.Hour

// Sessions starts the sessions that exist before the run, and records them in dir.
func (s *Seeder) Sessions(ctx context.Context, dir string) (sessions []Session, err error) {
	if err := s.await(ctx); err != nil {
		return nil, err
	}
	events, err := record.NewEventWriter(dir, SeedName)
	if err != nil {
		return nil, err
	}
	desk := newDesk(s.Cluster, s.Data.Seed, events, s.Scenario.Clients.SessionProtocol(), 30*time.Second)
	defer desk.close()
	sessions = make([]Session, s.Scenario.Data.Sessions.Int())
	advance, region := s.Step("sessions", len(sessions)), s.Scenario.Data.SessionsIn.Picker()
	all, ctx := errgroup.WithContext(ctx)
	var numbers atomic.Uint32
	// Each visitor makes about three a second. Over the stream, more of them would put the busiest tenant over its allowance.
	most := maxVisits * 3 / 4
	if s.Scenario.Clients.SessionProtocol() == scenario.Stream {
		most = 20_000
	}
	visitors := min(most, (len(sessions)+9)/10)
	for v := range visitors {
		all.Go(func() error {
			r := rand.New(rand.NewPCG(s.Data.Seed, uint64(v)+1))
			clock.Sleep(ctx, time.Duration(v)*50*time.Microsecond) // or their connections overflow the gates' backlogs
			err := ctx.Err()
			for i := v; i < len(sessions) && err == nil; i += visitors {
				err = persist(ctx, func() (bool, error) {
					var a record.Attempt
					sessions[i], a = desk.start(region(r.Float64()), numbers.Add(1), s.Data.Key(r, s.Data.Rank(r)), SeededTTL)
					if s.version.raise(a.Version); a.Outcome != record.Saved {
						return a.Outcome == record.Unknown || a.Status == http.StatusTooManyRequests, fmt.Errorf("%s started no session: status %d %s", a.Node, a.Status, a.Reason)
					}
					return false, ctx.Err()
				})
				advance(1)
			}
			return err
		})
	}
	return sessions, errors.Join(all.Wait(), events.Close())
}

// await returns once every gate has applied all that has been put.
func (s *Seeder) await(ctx context.Context) error {
	for _, g := range s.Cluster.Gates() {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.HTTP+"/v1/check", nil)
		if err != nil {
			return err
		}
		req.Close, req.Header = true, http.Header{
			"X-Forwarded-Method": {"GET"}, "X-Forwarded-Uri": {"/"}, "X-Forwarded-For": {"192.0.2.1"},
			"Tollgate-Min-Version": {strconv.FormatUint(s.version.Load(), 10)}, "Tollgate-Max-Wait": {"1000"},
			"Authorization": {"Bearer unknown"}, // with no credential, it could be the anonymous tenant's
		}
		err = persist(ctx, func() (bool, error) {
			resp, err := (&http.Client{Timeout: 5 * time.Second}).Do(req)
			if err != nil {
				return true, err
			}
			if resp.Body.Close(); resp.StatusCode != http.StatusUnauthorized {
				return true, fmt.Errorf("it answers %s %s", resp.Status, resp.Header.Get("Tollgate-Reason"))
			}
			return false, nil
		})
		if err != nil {
			return fmt.Errorf("%s has not reached version %d: %w", g.Name, s.version.Load(), err)
		}
	}
	return nil
}
