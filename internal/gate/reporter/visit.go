package reporter

import (
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A visit is a round's time with one keeper. It lasts for as long as reports get through, however slow the link.
type visit struct {
	conn      *link.Conn
	last      bool // the gate is stopping
	isStuck   bool // the keeper has taken nothing of a report, so the next earn no more time
	end       func()
	stopTimer func() bool
}

// allow has the visit end after so long from now.
func (v *visit) allow(d time.Duration) {
	if v.stopTimer != nil {
		v.stopTimer()
	}
	v.stopTimer = clock.AfterAwake(d, v.end).Stop
}

// send reports whether a report got a receipt. It goes on sealing counts while it waits.
func (r *Reporter) send(v *visit, report *nodev1.UsageReport, receipt *nodev1.UsageReceipt) bool {
	if !v.isStuck {
		v.allow(roundTime + time.Duration(proto.Size(report))*time.Second/slowestLink)
	}
	answered := make(chan bool)
	go func() { answered <- v.conn.Send(report) == nil && v.conn.Recv(receipt) == nil }()
	for {
		select {
		case ok := <-answered:
			return ok
		case <-time.After(r.takenAt + longestReportPause - r.clock.Now().Mono):
			r.sealIfDue(v.last)
		}
	}
}

// sealIfDue saves the counts that could otherwise grow older, within roundTime, than a crash may lose.
func (r *Reporter) sealIfDue(last bool) {
	if now := r.clock.Now(); now.Mono-r.takenAt > longestReportPause-roundTime {
		r.takeCounts(now)
		r.sealRows(last)
	}
}
