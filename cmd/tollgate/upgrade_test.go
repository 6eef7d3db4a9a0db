package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestStatusSpeaksOfAnUpgradeOnlyWithALeader(t *testing.T) {
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	for leader, want := range map[string]bool{"": false, "us-east/keeper-0": true} {
		out, err := os.Create(filepath.Join(t.TempDir(), "out"))
		if err != nil {
			t.Fatal(err)
		}
		os.Stdout = out
		printUpgrade(&tollgatev1.StatusResponse{Leader: leader, Format: 8, Keepers: []*tollgatev1.KeeperStatus{{Release: &tollgatev1.Release{Format: 9}}}})
		out.Close()
		if text, _ := os.ReadFile(out.Name()); strings.Contains(string(text), "An upgrade is under way") != want {
			t.Errorf("with the leader %q, status printed %q", leader, text)
		}
	}
}
