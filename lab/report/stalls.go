package report

import (
	"time"

	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/verify"
)

// trip is the latency from which the verifier takes a call to have waited for another region.
const trip = int64(50 * time.Millisecond)

// Stalls returns the machine's pauses, and the times in which a call to a server that does nothing took as long as a trip.
// Those count from when the call was due, since a starved generator sends it late or never.
func (in Input) Stalls() (stalls []verify.Stall, err error) {
	for _, p := range in.Processes {
		for _, pause := range p.Pauses {
			stalls = append(stalls, verify.Stall{From: pause.Ended - int64(pause.Length), To: pause.Ended})
		}
	}
	note := func(c *record.Call) {
		if c.Status == 0 || c.Answered-c.Scheduled >= trip {
			stalls = append(stalls, verify.Stall{From: c.Scheduled, To: max(c.Answered, c.Scheduled+trip)})
		}
	}
	for _, dir := range in.Floors {
		blocks, err := record.ListBlocks(dir)
		if err != nil {
			return nil, err
		}
		for _, b := range blocks {
			if err := b.Each(note); err != nil {
				return nil, err
			}
		}
	}
	return stalls, nil
}
