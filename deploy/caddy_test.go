package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each of Caddy's handlers checks the health of each gate that it lists.
func TestCaddyCanAskEveryGateWithoutCheckingEachMoreOften(t *testing.T) {
	checkersOfOne := func(gates int) int {
		config := regexp.MustCompile(`.*127\.0\.0\.1:7480.*\n`).ReplaceAllStringFunc(read(t, "caddy/Caddyfile"), func(line string) (lines string) {
			for i := range gates {
				lines += strings.Replace(line, "7480", fmt.Sprint(7480+i), 1)
			}
			return lines
		})
		file := filepath.Join(t.TempDir(), "Caddyfile")
		must(t, os.WriteFile(file, []byte(config), 0o644))
		return strings.Count(run(t, "caddy", "adapt", "--config", file), `"dial":"127.0.0.1:7480"`)
	}
	if few, many := checkersOfOne(2), checkersOfOne(11); few == 0 || many > few {
		t.Errorf("a gate is checked by %d handlers among 2 gates, and by %d among 11", few, many)
	}
}
