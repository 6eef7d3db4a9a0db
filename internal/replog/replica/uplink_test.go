package replica

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A keeper's bulk lanes share one uplink equally. It has edits that take six seconds to upload, and then a revocation.
func TestCopiesOfABacklogDoNotCrowdOutARevocationOnANarrowUplink(t *testing.T) {
	if knownbug.Shows(t, "L13", "the revocation is not saved") {
		return
	}
	const bytesPerSecond, edits, editBytes = 150_000, 30, 30_000
	w, voters := startSlowWorld(t, false)
	keeper := w.node(voters[1])
	lanes, credit := map[string][]Send{}, map[string]int{} // by peer, of those that have something to send
	w.lose(func(from string, s Send) bool {
		if from == keeper.name && s.Bulk {
			lanes[s.To] = append(lanes[s.To], s)
		}
		return from == keeper.name && s.Bulk
	})
	for range edits {
		w.do("propose", []string{keeper.name, strings.Repeat("x", editBytes)})
	}
	w.do("propose", []string{keeper.name, "revocation"})
	for range 10 * time.Second / messageDelay {
		w.run(messageDelay)
		busy := slices.Sorted(maps.Keys(lanes))
		for _, to := range busy {
			credit[to] += bytesPerSecond / int(time.Second/messageDelay) / len(busy)
			for len(lanes[to]) > 0 && credit[to] >= proto.Size(lanes[to][0].Message) {
				s := lanes[to][0]
				lanes[to], credit[to] = lanes[to][1:], credit[to]-proto.Size(s.Message)
				w.held = append(w.held, heldLetter{letter{keeper, s}, w.now + 60*time.Millisecond})
			}
			if len(lanes[to]) == 0 {
				delete(lanes, to)
				delete(credit, to)
			}
		}
	}
	if !strings.Contains(w.printed.String(), " "+keeper.name+` acknowledges "revocation"`) {
		t.Errorf("after 10 s the revocation is not saved, and %d proposals wait", len(keeper.outbox.queue))
	}
}
