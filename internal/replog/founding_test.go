package replog

import (
	"context"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

// Even an empty state has a format, which is that of its keeper's release. Here the founder's differs from the others'.
func TestANewClusterBeginsWithItsFoundersState(t *testing.T) {
	if virtual.Runs(t, TestANewClusterBeginsWithItsFoundersState) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	c := &cluster{T: t, ctx: ctx, authority: must(pki.NewAuthority()), saved: "an older format "}
	for _, name := range []string{"a/keeper", "b/keeper", "c/keeper"} {
		c.prepare(name, false)
	}
	c.keepers[0].tape.synced.text = c.saved
	c.start(c.keepers...)
	c.awaitCurrent(c.keepers...)
	c.holds(c.keepers...)
}
