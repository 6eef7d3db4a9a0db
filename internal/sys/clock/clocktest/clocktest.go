// Package clocktest stalls the process of a test.
package clocktest

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// Freeze stops this whole process for d, as a busy host does. No other test may be running in it, so the caller must not be parallel.
func Freeze(t testing.TB, d time.Duration) {
	t.Helper()
	script := fmt.Sprintf("kill -STOP %d; sleep %.3f; kill -CONT %[1]d", os.Getpid(), d.Seconds())
	if out, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		t.Fatalf("freeze the process: %v: %s", err, out)
	}
}
