// Package model checks the protocols of the log, and its horizons for quota, with spin, exhaustively for a small cluster.
package model

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestModels(t *testing.T) {
	for _, c := range []struct{ model, without string }{
		{"proof", ""}, {"proof", "SECOND_PHASE"}, {"proof", "RESTART_RULE"}, {"proof", "HANDOVER"},
		{"restart", ""}, {"restart", "RESTART_RULE"}, {"restart", "FLOOR"}, {"restart", "NEW_TERM"},
		{"resume", ""}, {"resume", "ONCE"}, {"resume", "TAIL"},
		{"sponsors", ""}, {"sponsors", "NAMES"}, {"sponsors", "SAME_PROCESS"}, {"sponsors", "MAJORITY"},
		{"horizon", ""}, {"horizon", "HORIZON"}, {"horizon", "COVER"}, {"horizon", "RATCHET"},
		{"horizon", "MAJORITY"}, {"horizon", "SEAL"}, {"horizon", "LOWER"},
	} {
		t.Run(c.model+"/"+c.without, func(t *testing.T) {
			t.Parallel()
			out := check(t, c.model, "-DNO_"+c.without)
			t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(out))
			holds := strings.Contains(out, "errors: 0") && !strings.Contains(out, "not completed") && !strings.Contains(out, "too small")
			switch {
			case c.without == "" && !holds:
				t.Errorf("the model does not hold:\n%s", out)
			case c.without != "" && !strings.Contains(out, "pan:1: assertion violated"):
				t.Errorf("no counterexample, though a rule was taken out:\n%s", out)
			}
		})
	}
}

func check(t *testing.T, model, define string) (output string) {
	path, err := filepath.Abs(model + ".pml")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	for _, args := range [][]string{
		{"spin", define, "-a", path},
		{"cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"},
		{"./pan", "-w24"},
	} {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v (`make test` installs spin)\n%s", args[0], err, out)
		}
		output = string(out)
	}
	return output
}
