package meeting

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/port"
)

func now() int64 { return time.Now().UnixNano() }

func lead(t *testing.T, dir string, failed chan error) (l *Lead, address string) {
	p, err := port.Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Release)
	if l, err = Serve(p.Address(), "token", []string{"a", "b"}, dir, now, func(err error) { failed <- err }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l, p.Address()
}

func join(ctx context.Context, t *testing.T, address, host string, failed chan error) *Guest {
	g, err := Join(ctx, address, "token", host, func(err error) { failed <- err })
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestHostsWaitForEachOtherAndShareFiles(t *testing.T) {
	ctx, failed, own := t.Context(), make(chan error, 4), filepath.Join(t.TempDir(), "file")
	_, address := lead(t, t.TempDir(), failed)
	a, b, fetched := join(ctx, t, address, "a", failed), join(ctx, t, address, "b", failed), make(chan error)
	go func() { fetched <- errors.Join(b.Reach(ctx, End), b.Fetch(ctx, "x/y", own+"-copy")) }()
	if err := errors.Join(os.WriteFile(own, []byte("calls"), 0o600), a.Send(ctx, "x/y", own), a.Reach(ctx, End), <-fetched); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(own + "-copy"); string(got) != "calls" || len(failed) > 0 {
		t.Errorf("it fetched %q, with %d failures", got, len(failed))
	}
	if a.Reach(ctx, End) == nil {
		t.Error("one host came twice")
	}
	if off, err := a.ClockError(ctx, func() int64 { return now() - int64(time.Hour) }); err != nil || off.Round(time.Minute) != time.Hour {
		t.Errorf("a clock that is an hour behind is %v off: %v", off, err)
	}
	if _, err := Join(ctx, address, "another", "a", nil); !errors.Is(err, errRefused) {
		t.Errorf("another cluster's token gave %v", err)
	}
}

func TestEachSideNoticesWhenTheOtherGoes(t *testing.T) {
	leadFailed, guestFailed := make(chan error, 4), make(chan error, 4)
	l, address := lead(t, t.TempDir(), leadFailed)
	brief, leave := context.WithCancel(t.Context())
	join(brief, t, address, "a", make(chan error, 1))
	join(t.Context(), t, address, "b", guestFailed)
	leave()
	if err := <-leadFailed; !strings.HasPrefix(err.Error(), "a has left") {
		t.Error(err)
	}
	l.Close()
	if err := <-guestFailed; !strings.Contains(err.Error(), "the lead has ended") {
		t.Error(err)
	}
}
