package clustertest

import (
	"os/exec"
	"testing"

	"github.com/tollgate/tollgate/lab/skew"
)

// `make test` runs this before any cluster starts, so that no cluster has to wait for a compiler or share cores with one.
func TestEveryKindOfNodeBuilds(t *testing.T) {
	for _, program := range []string{Binary(t, "tollgate"), Plain(t), skewed(t), carrier(t)} {
		if out, err := exec.Command(program, "--help").CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", program, err, out)
		}
	}
	if err := skew.Check(skewed(t)); err != nil {
		t.Error(err)
	}
}
