package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/jwks"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// ListIssuers lists the identity providers whose JWTs gates accept.
func (s *Service) ListIssuers(ctx context.Context, req *connect.Request[v1.ListIssuersRequest]) (*connect.Response[v1.ListIssuersResponse], error) {
	r := new(v1.ListIssuersResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) []byte {
		r.Version = v.Head.Version
		issuers, next := v.Issuers(p)
		for _, i := range issuers {
			keys, unusable, _ := jwt.ReadKeySet(i.Keys) // there may be none yet
			hideSecretKeys(i.Issuer)
			info := &v1.IssuerInfo{Issuer: i.Issuer, Keys: keys.Names(), UnusableKeys: append(unusable, s.keySets.Unusable(i.Id, i.JwksUrl)...)}
			if err := s.keySets.Failure(i.Id, i.JwksUrl); err != nil {
				info.FetchError = strings.ToValidUTF8(err.Error(), "?")
			}
			r.Issuers = append(r.Issuers, info)
		}
		return next
	}))
}

// keepUsableKeysIn cuts the set of each issuer that is put down to the public keys that gates use. Then nothing else in it is saved, and every release reads it alike.
func keepUsableKeysIn(changes []*v1.Change) {
	for _, c := range changes {
		if issuer := c.GetPutIssuer(); issuer.GetJwks() != "" {
			keys, _ := jwt.ParseKeySet(issuer.Jwks) // it has been validated
			issuer.Jwks = keys.String()
		}
	}
}

// hideSecretKeys does the same to a set that is being shown, if an older release saved it with a secret. The issuer may be nil.
func hideSecretKeys(issuer *v1.Issuer) {
	if issuer.GetJwks() == "" {
		return
	}
	if keys, err := jwt.ParseKeySet(issuer.Jwks); errors.Is(err, jwt.ErrSecret) {
		issuer.Jwks = keys.String()
	}
}

// warnOfUnusableKeys warns of each signing key that keepUsableKeysIn would leave out.
func warnOfUnusableKeys(changes []*v1.Change, warn func(format string, args ...any)) {
	for i, c := range changes {
		if issuer := c.GetPutIssuer(); issuer != nil {
			_, unusable, _ := jwt.ReadKeySet(issuer.Jwks) // validation reports any error
			for _, why := range unusable {
				warn("changes[%d].putIssuer %q: %s, so its tokens are refused", i, issuer.Id, why)
			}
		}
	}
}

// FollowIssuers keeps the keys of issuers, and of the admins' provider, current until ctx ends.
func (s *Service) FollowIssuers(ctx context.Context) {
	var running sync.WaitGroup
	if s.oidc != nil {
		running.Go(func() { s.oidc.follow(ctx, s.Keeper.JWKS.Refresh, s.Logger) })
	}
	s.keySets.Run(ctx)
	running.Wait()
}

// HastenFetch has some issuers' keys fetched soon, since a gate has met a token that none of them verifies.
func (s *Service) HastenFetch(issuers []string) { s.keySets.Hasten(issuers) }

func (s *Service) newFollower() *jwks.Follower {
	f := &jwks.Follower{Fetch: s.FetchKeys, Sources: s.keySources, Save: s.saveKeys, Every: s.Keeper.JWKS.Refresh, Log: s.Logger}
	promauto.With(s.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tollgate_keeper_issuers_failing", Help: "Issuers whose keys this keeper could not refresh at its last try.",
	}, func() float64 { return float64(f.Failing()) })
	return f
}

// How often the log is told that an address still serves its set: usually, and while some keeper has found another.
const confirmEvery, confirmInDispute = time.Hour, time.Minute

func (s *Service) keySources() (sources []jwks.Source, _ error) {
	err := s.read(func(v *store.View) {
		for i := range v.EveryIssuer {
			if i.JwksUrl != "" {
				source := sourceOf(i)
				source.SavedAt = v.AuditRecord(i.Version).GetTime().AsTime() // 1970, if the trail no longer has it
				history := v.KeySetHistory(i.Id)
				source.Retired = string(slices.Concat(history.Retired...))
				if i.Keys != "" {
					age := time.UnixMilli(v.Head.Position.GetTime()).Sub(time.UnixMilli(history.ConfirmedAt))
					source.NeedsConfirming, source.MayBeOutlasted = age.Abs() >= confirmEvery, age >= store.KeysOutlast
					if isDisputed := len(history.Sightings) > 0; isDisputed {
						soon := max(confirmInDispute, s.Keeper.JWKS.Refresh)
						source.NeedsConfirming, source.IsUpheld = age.Abs() >= confirmInDispute, age.Abs() < 5*soon
					}
				}
				sources = append(sources, source)
			}
		}
	})
	return sources, err
}

func sourceOf(i store.Issuer) jwks.Source {
	return jwks.Source{ID: i.GetId(), URL: i.GetJwksUrl(), Keys: i.Keys, Version: i.Version}
}

// saveKeys commits fetched keys in this keeper's own name, whoever has set it to fetch them.
func (s *Service) saveKeys(ctx context.Context, from jwks.Source, c jwks.Change) error {
	ctx = asKeeper(ctx)
	fetched := &nodev1.FetchedKeys{Issuer: from.ID, Jwks: c.Keys.String(), Follows: from.Version, Names: c.Keys.Names()}
	keepers := uint32(len(s.Log.RecentStatus().Members))
	isPresent := fetched.Jwks == from.Keys
	fetched.Retires, fetched.Unreachable = c.Retires, c.IsUnreachable
	fetched.Witnesses = map[jwks.Agreement]uint32{jwks.MostKeepers: keepers/2 + 1, jwks.EveryKeeper: keepers}[c.Needs]
	r, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_FetchedKeys{FetchedKeys: fetched}})
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return jwks.ErrOutdated
	} else if err == nil && r.Version == 0 && !isPresent {
		return jwks.ErrUnconfirmed
	}
	return err
}

// firstFetchWait is how long the answer to an edit waits for the keys of the issuers that it puts.
const firstFetchWait = 2 * time.Second

// fetchFirstKeys fetches the keys of the first few issuers that a saved edit has left without any. Their
// tokens then work as soon as the edit has been answered, or the answer says why not.
func (s *Service) fetchFirstKeys(ctx context.Context, changes []*v1.Change, warn func(format string, args ...any)) {
	if slices.ContainsFunc(changes, store.Revokes) { // its answer must not wait
		return
	}
	wait, cancel := context.WithTimeout(ctx, firstFetchWait)
	defer cancel()
	for i, c := range changes {
		if c.GetPutIssuer().GetJwksUrl() == "" {
			continue
		}
		var now store.Issuer
		if s.read(func(v *store.View) { now = v.Issuer(c.GetPutIssuer().Id) }) != nil || now.GetJwksUrl() == "" || now.Keys != "" {
			continue
		}
		err := s.keySets.Refresh(wait, sourceOf(now))
		if err == nil {
			continue
		}
		outcome := "its tokens are refused"
		if errors.As(err, new(jwks.FetchError)) {
			if keys := s.useKeysInReserve(ctx, now, wait.Done()); keys != nil {
				outcome = "its former keys (" + strings.Join(keys.Names(), ", ") + ") are trusted again"
			}
		}
		warn("changes[%d].putIssuer %q: %s until a keeper has fetched its keys, and %s could not: %s",
			i, now.Id, outcome, s.Keeper.Name, strings.ToValidUTF8(err.Error(), "?"))
	}
}

// useKeysInReserve gives an issuer its former keys, unless some keeper fetches others before a wait is over. It returns those that came back.
func (s *Service) useKeysInReserve(ctx context.Context, i store.Issuer, waited <-chan struct{}) jwt.KeySet {
	var reserve string
	if s.read(func(v *store.View) { reserve = v.KeysInReserve(i) }) != nil || reserve == "" {
		return nil
	}
	<-waited
	failed := &nodev1.FetchedKeys{Issuer: i.Id, Follows: i.Version, Unreachable: true}
	if r, err := s.commit(asKeeper(ctx), &nodev1.Command{Kind: &nodev1.Command_FetchedKeys{FetchedKeys: failed}}); err != nil || r.Version == 0 {
		return nil
	}
	keys, _ := jwt.ParseKeySet(reserve) // a keeper wrote it
	return keys
}

// warnOfTwinIssuers warns of a saved issuer that could take another's tokens, or lose its own to it.
func (s *Service) warnOfTwinIssuers(changes []*v1.Change, warn func(format string, args ...any)) {
	if !slices.ContainsFunc(changes, func(c *v1.Change) bool { return c.GetPutIssuer() != nil }) || slices.ContainsFunc(changes, store.Revokes) {
		return // a revocation's answer must not wait
	}
	since := map[string]uint64{}
	ids := map[[2]string][]string{}              // by iss and audience
	_ = s.Store.View(func(v *store.View) error { // the edit is saved, whatever the disk says now
		for i := range v.EveryIssuer {
			terms := [2]string{i.GetIssuer(), i.Audience}
			ids[terms], since[i.Id] = append(ids[terms], i.Id), v.IssuerSince(i.Id)
		}
		return nil
	})
	for i, c := range changes {
		put := c.GetPutIssuer()
		twins := ids[[2]string{put.GetIssuer(), put.GetAudience()}]
		if at := slices.IndexFunc(twins, func(id string) bool { return id != put.GetId() }); at >= 0 {
			first := slices.MinFunc([]string{put.Id, twins[at]}, func(a, b string) int { return cmp.Or(cmp.Compare(since[a], since[b]), cmp.Compare(a, b)) })
			warn("changes[%d].putIssuer %q: issuer %q has the same iss and audience, so a token by a key that both have belongs to %q, and only to its tenants",
				i, put.Id, twins[at], first)
		}
	}
}
