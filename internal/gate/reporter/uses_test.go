package reporter

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

func TestALastRoundRepeatsTheUsesThatAKeeperMayHaveLost(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		time.Sleep(25 * time.Hour) // since the key has been used today
		r := b.newReporter("")
		b.identify()
		for range 10 {
			time.Sleep(shortestReportPause)
			r.round(b.Context(), false)
			r.queue = nil // as if a keeper had taken it
		}
		r.hasUses.Store("home/keeper", true)
		r.LoseSightOf("home/keeper")
		if r.round(b.Context(), true); len(r.queue) != 1 || len(r.queue[0].KeyUses) == 0 {
			t.Errorf("the gate has %v to report", r.queue)
		}
	})
}

func TestADamagedFileOfUsesIsNotReported(t *testing.T) {
	for flipped, want := range map[byte]int{0: 1, 1: 0} {
		dir := t.TempDir()
		b, path := newBench(t, config.Gate{Data: dir}), filepath.Join(dir, unreportedFile)
		b.must(atomicfile.CRC32.Write(path, &nodev1.UnreportedUsage{Reports: []*nodev1.UsageReport{{Id: 7}}}))
		file, err := os.ReadFile(path)
		b.must(err)
		file[len(atomicfile.CRC32.Strip(file))-1] ^= flipped // the id becomes 6
		b.must(os.WriteFile(path, file, 0o600))
		r := b.reporter
		r.load()
		eventually(t, "the file to be read", func() bool { r.takeLeft(); return r.left == nil })
		if len(r.queue) != want {
			t.Errorf("with %d bits flipped, the gate has %v to report", flipped, r.queue)
		}
	}
}
