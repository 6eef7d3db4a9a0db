package saved

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/virtual"
	"github.com/tollgate/tollgate/lab/wan"
)

// wantTheAmountsLeft spends every limit to its end.
func (w *world) wantTheAmountsLeft(c Case, amounts []Amount) {
	for i, allowed := range w.spend(amounts) {
		if err := c.Judge(amounts[i], allowed); err != nil {
			w.Error(err)
		}
	}
}

func (w *world) spend(amounts []Amount) []uint64 {
	if len(amounts) < 6 {
		w.Fatalf("only %d amounts were saved", len(amounts))
	}
	for _, a := range amounts {
		if change := a.Enforcement(); change != nil {
			text, err := json.Marshal(change)
			w.must(err)
			w.apply("%s", text)
		}
	}
	time.Sleep(5 * time.Second)
	allowed := Spend(amounts, w.callers(), 10*time.Second)
	if quarter := 15 * time.Minute; !time.Now().Truncate(quarter).Equal(w.Stopped.Truncate(quarter)) {
		w.Fatal("the shortest windows have ended, so this shows nothing")
	}
	return allowed
}

func (w *world) callers() (gates []Gate) {
	for _, g := range w.gates {
		gates = append(gates, Gate{g.name, func(a Amount) bool { return isAllowed(g.Gate, a) }})
	}
	return gates
}

// migrated returns a world whose keepers are running on the disks of the cluster "10", which had two gates in each region.
func migrated(t *testing.T) (*world, Case) {
	w, c := newWorld(t, "10", wan.Regions[:]...), Case{"10", 10, whole}
	w.migrate(c)
	w.startKeepers()
	return w, c
}

func TestRegionsAndGatesThatStartLateLoseNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, c := migrated(t)
		for _, first := range []int{0, 1} {
			for n := first; n < len(w.gateConfigs); n += 2 {
				w.startGate(w.gateConfigs[n])
				time.Sleep(5 * time.Second)
			}
		}
		w.wantTheAmountsLeft(c, w.Amounts)
	})
}

func TestSubjectsAreRefusedWhileAGatesCountsAreMissing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, c := migrated(t)
		for n := 0; n < len(w.gateConfigs); n += 2 {
			w.startGate(w.gateConfigs[n])
		}
		time.Sleep(10 * time.Second)
		subjects := slices.DeleteFunc(w.Amounts, func(a Amount) bool { return a.Per == "" || a.Shadow })
		early := w.spend(subjects)
		for n := 1; n < len(w.gateConfigs); n += 2 {
			w.startGate(w.gateConfigs[n])
		}
		for i, late := range w.spend(subjects) {
			w.must(c.Judge(subjects[i], early[i]+late))
		}
	})
}

func TestDamagedCountsOfSubjectsGiveNoCalls(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, _ := migrated(t)
		for _, cfg := range w.gateConfigs {
			path := filepath.Join(cfg.Data, "subjects")
			if w.must(os.Truncate(path, 20_000)); migrate.Gate(cfg.Data) == nil {
				t.Fatal("a part of a file was converted")
			}
			w.must(os.Remove(path))
			w.startGate(cfg)
		}
		time.Sleep(5*time.Minute + 10*time.Second) // the banks have stopped waiting
		for _, a := range w.Amounts {
			for _, g := range w.gates {
				if a.Per != "" && !a.Shadow && a.WindowSeconds == 86400 && strings.HasPrefix(g.name, a.Region) && isAllowed(g.Gate, a) {
					t.Errorf("%s allowed a call of %+v", g.name, a)
				}
			}
		}
	})
}

// Each gate brings its file again, to a bank that has counted more since.
func TestWhatSubjectsHadUsedOutlastsARestartOfEveryGate(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, c := migrated(t)
		for _, cfg := range w.gateConfigs {
			w.startGate(cfg)
		}
		time.Sleep(10 * time.Second)
		subjects := slices.DeleteFunc(w.Amounts, func(a Amount) bool { return a.Per == "" })
		for i, a := range subjects {
			if at := slices.IndexFunc(w.gates, func(g runningGate) bool { return strings.HasPrefix(g.name, a.Region) }); isAllowed(w.gates[at].Gate, a) {
				subjects[i].Used++
			}
		}
		for _, cfg := range w.gateConfigs {
			w.gates[0].stop()
			w.gates = w.gates[1:]
			w.startGate(cfg)
			time.Sleep(3 * time.Second)
		}
		w.wantTheAmountsLeft(c, subjects)
	})
}

func isAllowed(g *gate.Gate, a Amount) bool {
	call := gate.Call{Call: policy.Call{Key: []byte(a.Key), Method: []byte("GET"), URI: []byte("/"), IP: []byte(a.IP)}}
	if a.Account != "" {
		call.Attrs = []policy.Attr{{Name: []byte("account"), Value: []byte(a.Account)}}
	}
	var answer gate.Answer
	g.Decide(&call, &answer)
	return answer.Reason == policy.Allowed
}
