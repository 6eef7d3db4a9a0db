package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Status describes the whole cluster, as far as this keeper can see it.
func (s *Service) Status(ctx context.Context, _ *connect.Request[v1.StatusRequest]) (*connect.Response[v1.StatusResponse], error) {
	r := s.Cluster.Status(ctx)
	r.Current = s.isCurrent()
	r.Time = DescribeTime(s.Store.Position())
	r.Format = s.Store.Format()
	r.AwaitsReplay = s.Store.ServesFrom() == store.AwaitingReplay
	s.describeRegions(r)
	r.Banks = s.describeBanks()
	s.Banks.Losses().describe(r)
	return respond(r, s.read(func(v *store.View) { r.Totals = v.Totals() }))
}

// AddMember adds a standby, or moves a keeper.
func (s *Service) AddMember(ctx context.Context, req *connect.Request[v1.AddMemberRequest]) (*connect.Response[v1.AddMemberResponse], error) {
	name, address := req.Msg.Name, req.Msg.Address
	const longestAddress = 300 // a DNS name and a port
	_, port, err := net.SplitHostPort(address)
	if err != nil || len(address) > longestAddress {
		return nil, invalid("address: write host:port, as in 10.0.0.1:7400")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return nil, invalid("address: give a port from 1 to 65535, at which the other keepers can reach this one, as in 10.0.0.1:7400")
	}
	if err := s.refuseIfRetired(ctx, name); err != nil {
		return nil, err
	}
	s.Archive.Expect(ctx, name)
	return respond(new(v1.AddMemberResponse), s.changeMember(ctx, name, fmt.Sprintf("add keeper %s at %s", name, address), req.Msg.IfUnchangedSince,
		func(ctx context.Context, order *nodev1.MemberOrder) error {
			return s.Log.Add(ctx, name, address, order)
		}))
}

// PromoteMember gives a standby its region's vote.
func (s *Service) PromoteMember(ctx context.Context, req *connect.Request[v1.PromoteMemberRequest]) (*connect.Response[v1.PromoteMemberResponse], error) {
	name := req.Msg.Name
	if err := s.refuseIfRetired(ctx, name); err != nil {
		return nil, err
	}
	if err := s.awaitCurrentStandby(ctx, name); err != nil {
		return nil, err
	}
	return respond(new(v1.PromoteMemberResponse), s.changeMember(ctx, name, "promote keeper "+name, req.Msg.IfUnchangedSince,
		func(ctx context.Context, order *nodev1.MemberOrder) error { return s.Log.Promote(ctx, name, order) }))
}

// awaitCurrentStandby fails if a standby may lack the history of usage, since the keeper that it replaces is removed next.
// A name that is no standby's is left to the log.
func (s *Service) awaitCurrentStandby(ctx context.Context, name string) error {
	for deadline := time.Now().Add(usageWait); ; {
		keepers := s.Cluster.Status(ctx).Keepers
		i := slices.IndexFunc(keepers, func(k *v1.KeeperStatus) bool { return k.Name == name })
		if i < 0 || keepers[i].Voter || keepers[i].Standing == "current" {
			return nil
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, 100*time.Millisecond) {
			return failure(connect.CodeUnavailable, "%s is %s, and is not promoted: promote it once `tollgate status` shows it current", name, keepers[i].Standing)
		}
	}
}

// RemoveMember removes a standby.
func (s *Service) RemoveMember(ctx context.Context, req *connect.Request[v1.RemoveMemberRequest]) (*connect.Response[v1.RemoveMemberResponse], error) {
	name := req.Msg.Name
	if err := pki.CheckName(name); err != nil {
		return nil, invalid("name: %w", err)
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	if !s.Log.IsMember(name) {
		return nil, failure(connect.CodeNotFound, "there is no keeper %s: `tollgate status` lists them", name)
	}
	return respond(new(v1.RemoveMemberResponse), s.changeMember(ctx, name, "remove keeper "+name, req.Msg.IfUnchangedSince,
		func(ctx context.Context, order *nodev1.MemberOrder) error { return s.Log.Remove(ctx, name, order) }))
}

// changeMember makes a change that undoes none asked for after it, nor any after the version since, if that is given.
func (s *Service) changeMember(ctx context.Context, name, what string, since *uint64, change func(context.Context, *nodev1.MemberOrder) error) error {
	if err := pki.CheckName(name); err != nil {
		return invalid("name: %w", err)
	}
	return s.changeLog(ctx, what, func(ctx context.Context, askedAt uint64) error {
		order := &nodev1.MemberOrder{Version: askedAt, UnchangedSince: askedAt}
		if since != nil {
			order.UnchangedSince = min(askedAt, *since)
		}
		return change(ctx, order)
	})
}

// changeLog makes a change to the log itself. It records the attempt first, so that none is missing from the audit trail.
func (s *Service) changeLog(ctx context.Context, what string, change func(ctx context.Context, askedAt uint64) error) error {
	asked, err := s.commit(ctx, note("ask to "+what))
	if err != nil {
		return err
	}
	ctx, cancel := clock.WithTimeoutAwake(ctx, 2*majorityTimeout)
	defer cancel()
	err = change(ctx, asked.Version)
	if errors.Is(err, replog.ErrRefused) {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	} else if err != nil {
		return s.errUnknown()
	}
	return nil
}

func (s *Service) addToAudit(ctx context.Context, what string) error {
	_, err := s.commit(ctx, note(what))
	return err
}

func note(what string) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_Note{Note: what}}
}

// Vouch ends this keeper's wait for other voters. There is no log to record that in yet.
func (s *Service) Vouch(ctx context.Context, _ *connect.Request[v1.VouchRequest]) (*connect.Response[v1.VouchResponse], error) {
	s.Logger.Warn("an operator vouches for this keeper's disk", "actor", callerOf(ctx).actor)
	return respond(&v1.VouchResponse{ClosesWindows: s.Log.Vouch()}, nil)
}

// Backup streams the whole state.
func (s *Service) Backup(ctx context.Context, _ *connect.Request[v1.BackupRequest], stream *connect.ServerStream[v1.BackupResponse]) error {
	if err := s.reauthorize(ctx, rpc.AdminServiceBackupProcedure); err != nil {
		return err
	}
	if !s.backups.TryAcquire(1) {
		return failure(connect.CodeUnavailable, "%s is busy with other backups: ask another keeper", s.Keeper.Name)
	}
	defer s.backups.Release(1)
	// Once the note is applied, so is every change that was acknowledged before the request.
	if err := s.addToAudit(ctx, "take a backup"); err != nil {
		return err
	}
	return s.Store.View(func(v *store.View) error { return v.Dump(backupWriter{ctx, s, stream, v.Head.Version}) })
}

// backupStall is how long a caller has to take each megabyte of a backup. A keeper takes only a few backups at once, so one that stalls must give up its place.
const backupStall = time.Minute

// A backupWriter sends each write as one message of a backup's stream.
type backupWriter struct {
	ctx     context.Context
	service *Service
	stream  *connect.ServerStream[v1.BackupResponse]
	version uint64
}

func (c backupWriter) Write(p []byte) (int, error) {
	// A keeper that is cut off never hears that a named token was revoked, so it must ask.
	if callerOf(c.ctx).token != nil {
		if err := c.service.reauthorize(c.ctx, rpc.AdminServiceBackupProcedure); err != nil {
			return 0, err
		}
	}
	_ = c.ctx.Value(controlKey{}).(*http.ResponseController).SetWriteDeadline(time.Now().Add(backupStall))
	if err := c.stream.Send(&v1.BackupResponse{Chunk: p, Version: c.version}); err != nil {
		return 0, err
	}
	return len(p), nil
}
