package cluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Admin returns a client of one keeper's admin API. It speaks HTTP/2, so
// imports work too.
func (c *Cluster) Admin(k Keeper) tollgatev1connect.AdminServiceClient {
	return tollgatev1connect.NewAdminServiceClient(bearer(c.AdminToken), k.Admin)
}

type bearer string

func (token bearer) Do(req *http.Request) (*http.Response, error) {
	req.Header.Set("Authorization", "Bearer "+string(token))
	return http2.Do(req)
}

var http2 = func() *http.Client {
	t := &http.Transport{Protocols: new(http.Protocols), IdleConnTimeout: 10 * time.Second}
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: t}
}()

// Patience is how long a sound cluster could need for a step of set-up, on a busy machine.
const Patience = 2 * time.Minute

// Retrying sends a request again while its outcome is unknown, for Patience at most.
func Retrying(ctx context.Context, send func() error) error {
	for deadline := time.Now().Add(Patience); ; {
		err := send()
		if connect.CodeOf(err) != connect.CodeUnavailable || time.Now().After(deadline) || !clock.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// Ask is Retrying for one method of the admin API.
func Ask[Request, Response any](ctx context.Context, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (response *Response, err error) {
	err = Retrying(ctx, func() error {
		r, err := method(ctx, connect.NewRequest(request))
		if err == nil {
			response = r.Msg
		}
		return err
	})
	return response, err
}

// Leader names the keeper that leads the log. It waits out an election.
func (c *Cluster) Leader(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	found := make(chan string, len(c.Keepers()))
	for _, k := range c.Keepers() {
		go func() {
			for !c.leads(ctx, k) {
				if !clock.Sleep(ctx, 100*time.Millisecond) {
					return
				}
			}
			found <- k.Name
		}()
	}
	select {
	case name := <-found:
		return name, nil
	case <-ctx.Done():
		return "", fmt.Errorf("no keeper both leads and has a recent proof (are most regions up, with processor time to spare?): %w", ctx.Err())
	}
}

// leads takes only a keeper's word about itself, since the others go on naming
// a dead leader for a while.
func (c *Cluster) leads(ctx context.Context, k Keeper) bool {
	self, err := c.self(ctx, k)
	return err == nil && self.Leader == k.Name
}

// WaitCurrent returns once every keeper has said that it is current. Gates are
// ready with only a majority, so until then the cluster cannot lose two regions.
func (c *Cluster) WaitCurrent(ctx context.Context) error {
	for _, k := range c.Keepers() {
		for _, err := c.self(ctx, k); err != nil; _, err = c.self(ctx, k) {
			if !clock.Sleep(ctx, 25*time.Millisecond) {
				return err
			}
		}
	}
	return nil
}

// enroll makes members of the keepers that are none, as when a folder is reused with more keepers
// than it was founded with. It does not give up on a slow cluster, since nobody would add them later.
func (c *Cluster) enroll(ctx context.Context) error {
	asked, status, err := c.anyCurrent(ctx)
	if err != nil {
		return err
	}
	for _, k := range c.Keepers() {
		if slices.ContainsFunc(status.Keepers, func(s *tollgatev1.KeeperStatus) bool { return s.Name == k.Name }) {
			continue
		}
		add := func() error {
			_, err := c.Admin(asked).AddMember(ctx, asked.adding(k))
			return err
		}
		for err := add(); err != nil; err = add() {
			if connect.CodeOf(err) != connect.CodeUnavailable || !clock.Sleep(ctx, 100*time.Millisecond) {
				return fmt.Errorf("make %s a member: %w", k.Name, err)
			}
		}
	}
	return nil
}

// anyCurrent asks the keepers in turn for the cluster's status, until one that is current answers.
func (c *Cluster) anyCurrent(ctx context.Context) (Keeper, *tollgatev1.StatusResponse, error) {
	for {
		for _, k := range c.Keepers() {
			try, cancel := context.WithTimeout(ctx, 10*time.Second)
			status, err := c.Admin(k).Status(try, connect.NewRequest(&tollgatev1.StatusRequest{}))
			cancel()
			if err == nil && status.Msg.Current {
				return k, status.Msg, nil
			} else if code := connect.CodeOf(err); code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied {
				return Keeper{}, nil, fmt.Errorf("%s: %w", k.Name, err)
			}
		}
		if !clock.Sleep(ctx, 25*time.Millisecond) {
			return Keeper{}, nil, fmt.Errorf("no keeper is current: %w", context.Cause(ctx))
		}
	}
}

// adding asks a keeper to add another at the address in its own config. Any other would count as a move, and keepers would dial it past the emulated network.
func (k Keeper) adding(other Keeper) *connect.Request[tollgatev1.AddMemberRequest] {
	request := &tollgatev1.AddMemberRequest{Name: other.Name}
	cfg, _ := config.LoadKeeper(k.Config) // without an address, the request is refused
	for _, p := range cfg.Keepers {
		if p.Name == other.Name {
			request.Address = p.Address
		}
	}
	return connect.NewRequest(request)
}

// changeMember does as an operator would: it asks the leader, and again while the outcome is unknown.
func (c *Cluster) changeMember(ctx context.Context, f Fault) error {
	keepers := map[string]Keeper{}
	for _, k := range c.Keepers() {
		keepers[k.Name] = k
	}
	k, ok := keepers[f.Target]
	if !ok {
		return fmt.Errorf("%s takes a keeper, such as %s", f.Verb, c.Keepers()[0].Name)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for isRepeat := false; ; isRepeat = true {
		leader, err := c.Leader(ctx)
		if err != nil {
			return err
		}
		switch admin := c.Admin(keepers[leader]); f.Verb {
		case Promote:
			_, err = admin.PromoteMember(ctx, connect.NewRequest(&tollgatev1.PromoteMemberRequest{Name: k.Name}))
		case Remove:
			_, err = admin.RemoveMember(ctx, connect.NewRequest(&tollgatev1.RemoveMemberRequest{Name: k.Name}))
			if isRepeat && connect.CodeOf(err) == connect.CodeNotFound { // an earlier try has taken effect
				return nil
			}
		default:
			_, err = admin.AddMember(ctx, keepers[leader].adding(k))
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || !clock.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// self returns what a keeper says of itself, if it is current.
func (c *Cluster) self(ctx context.Context, k Keeper) (*tollgatev1.KeeperStatus, error) {
	status, err := c.Admin(k).Status(ctx, connect.NewRequest(&tollgatev1.StatusRequest{}))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", k.Name, err)
	}
	for _, s := range status.Msg.Keepers {
		if s.Name == k.Name && s.Standing == "current" && status.Msg.Current {
			return s, nil
		}
	}
	return nil, fmt.Errorf("%s is not current: %v", k.Name, status.Msg)
}
