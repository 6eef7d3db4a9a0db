package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// ConfirmTime takes an operator's word that the keepers' clocks are right.
func (s *Service) ConfirmTime(ctx context.Context, req *connect.Request[v1.ConfirmTimeRequest]) (*connect.Response[v1.ConfirmTimeResponse], error) {
	if req.Msg.Now.CheckValid() != nil {
		return nil, invalid("now: say what time it is, by a clock that you trust")
	}
	now, putBack := req.Msg.Now.AsTime(), req.Msg.PutBack
	what := fmt.Sprintf("confirm that the time is %s", now.Format(time.RFC3339))
	if putBack {
		what += ", and to put the log's time back"
	}
	err := s.changeLog(ctx, what, func(ctx context.Context, _ uint64) error { return s.Log.ConfirmTime(ctx, now, putBack) })
	return respond(&v1.ConfirmTimeResponse{Time: DescribeTime(s.Store.Position())}, err)
}

// DescribeTime compares the log's time with the keepers' clocks. It returns nil if they have yet to be read.
func DescribeTime(at *nodev1.Position) *v1.LogTime {
	k := at.GetTimekeeping()
	if k.GetClocks() == 0 {
		return nil
	}
	span := func(millis int64) *durationpb.Duration {
		return &durationpb.Duration{Seconds: millis / 1000, Nanos: int32(millis % 1000 * 1e6)} // it may be centuries
	}
	return &v1.LogTime{
		Log: timestamppb.New(time.UnixMilli(at.Time)), Clocks: timestamppb.New(time.UnixMilli(k.Clocks)),
		Held: k.Held, Ahead: span(logtime.Ahead(at)), Unsettled: span(k.Unsettled), SettlesIn: span(k.SettlesIn),
	}
}
