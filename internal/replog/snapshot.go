package replog

import (
	"bufio"
	"context"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A snapshot travels as chunks, and ends with an empty one.
const (
	chunkSize          = 256 << 10
	maxSnapshotsServed = 9 // a new cluster's other keepers all ask the founder at once
	// chunkTimeout ends a pull from a keeper whose disk hangs. Its pings would keep the link up.
	chunkTimeout = 20 * time.Second
)

func (l *Log) serveSnapshot(_ context.Context, c *link.Conn) {
	select {
	case l.serving <- struct{}{}:
		defer func() { <-l.serving }()
	default:
		return
	}
	go c.Drain()
	w := bufio.NewWriterSize(chunkWriter{c}, chunkSize)
	err := l.machine.WriteSnapshot(w)
	if err == nil {
		err = w.Flush()
	}
	if err == nil {
		err = c.Send(wrapperspb.Bytes(nil))
	}
	if err != nil {
		l.Logger.Warn("sending a snapshot failed", "to", c.Peer().Name, "error", err)
		return
	}
	c.Finish()
}

func (l *Log) pull(ctx context.Context, from string) error {
	l.staged.Store(from != l.Name)
	if from == l.Name {
		l.do(func(r *replica.Replica) { r.Pulled(r.Found()) })
		return nil
	}
	at, err := l.stageSnapshot(ctx, from)
	if err != nil {
		l.Logger.Warn("pulling a snapshot failed; will try again", "from", from, "error", err)
		at = nil
	}
	l.do(func(r *replica.Replica) { r.Pulled(at) })
	return nil
}

func (l *Log) stageSnapshot(ctx context.Context, from string) (*nodev1.Position, error) {
	c, err := link.Dial(ctx, l.Credentials, from, l.Address(from), snapshotLane)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	return l.machine.StageSnapshot(&chunkReader{conn: c, timeout: chunkTimeout})
}

type chunkWriter struct{ conn *link.Conn }

func (w chunkWriter) Write(p []byte) (int, error) {
	for n := 0; n < len(p); n += chunkSize {
		if err := w.conn.Send(wrapperspb.Bytes(p[n:min(n+chunkSize, len(p))])); err != nil {
			return n, err
		}
	}
	return len(p), nil
}

type chunkReader struct {
	conn    *link.Conn
	timeout time.Duration
	chunk   wrapperspb.BytesValue
	ended   bool
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if len(r.chunk.Value) == 0 && !r.ended {
		defer clock.AfterAwake(r.timeout, func() { r.conn.Close() }).Stop()
		if r.conn.Recv(&r.chunk) != nil {
			return 0, io.ErrUnexpectedEOF
		}
		r.ended = len(r.chunk.Value) == 0
	}
	if r.ended {
		return 0, io.EOF
	}
	n := copy(p, r.chunk.Value)
	r.chunk.Value = r.chunk.Value[n:]
	return n, nil
}
