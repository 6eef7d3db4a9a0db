package cluster

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/skew"
)

// skewFile holds how far the node's clock is from true. It outlasts a restart, as a wrong clock would.
func (n Node) skewFile() string { return filepath.Join(filepath.Dir(n.Config), "skew") }

// prepareClocks finds a program whose clock can be skewed, and sets every node's clock.
func (l *Lab) prepareClocks(ctx context.Context) error {
	if !l.opts.Clocks {
		return nil
	}
	if l.opts.Binary == "" {
		l.opts.Binary = l.file("tollgate-skewed")
		if err := skew.Build(ctx, l.opts.Binary); err != nil {
			return err
		}
	}
	var by time.Duration
	if !l.opts.ClocksAt.IsZero() {
		by = time.Until(l.opts.ClocksAt)
	}
	err := skew.Check(l.opts.Binary)
	for _, k := range l.Keepers() {
		err = errors.Join(err, skew.Set(k.skewFile(), by))
	}
	for _, g := range l.Gates() {
		err = errors.Join(err, skew.Set(g.skewFile(), by))
	}
	return err
}

// confirmTime does as an operator would for a folder that has lain unused for so long that the log is held.
// If it fails, `tollgate status` says what is left to do.
func (c *Cluster) confirmTime(ctx context.Context) {
	admin := c.Admin(c.Keepers()[0])
	if status, err := admin.Status(ctx, connect.NewRequest(&tollgatev1.StatusRequest{})); err == nil && status.Msg.Time.GetHeld() {
		admin.ConfirmTime(ctx, connect.NewRequest(&tollgatev1.ConfirmTimeRequest{Now: timestamppb.Now()}))
	}
}
