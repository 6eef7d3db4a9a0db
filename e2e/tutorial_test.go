package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/port"
)

// A reader takes longer between two commands than a change takes to reach the gate.
const readersPause = "sleep 0.5"

// TestTutorial does as docs/tutorial.md says. Its sh blocks are the build and two servers. In its
// console blocks, a command follows a $ and goes on while a quote is open, and … stands for anything.
func TestTutorial(t *testing.T) {
	t.Parallel()
	clustertest.Reserve(t)
	w := world{T: t}
	page, err := os.ReadFile("../docs/tutorial.md")
	w.must(err)
	api, err := port.Reserve("")
	w.must(err)
	defer api.Release()
	_, number, _ := strings.Cut(api.Address(), ":")
	text := strings.ReplaceAll(string(page), "9000", number)

	servers := blocks(text, "sh")[1:]
	w.terminal(servers[0])
	w.eventually(func() error { return exec.Command("curl", "-sf", "--noproxy", "*", api.Address()).Run() })
	script := ""
	for lines := w.terminal(strings.TrimSpace(servers[1]) + " --any-ports"); !strings.Contains(script, "export") && lines.Scan(); {
		script = lines.Text() + "\n"
	}
	w.follow(script, text)
}

// follow runs a script, and then the commands in a page's console blocks. Each must print what the page shows.
func (w world) follow(script, text string) {
	commands, wants := transcript(strings.Join(blocks(text, "console"), ""))
	for _, command := range commands {
		script += fmt.Sprintf("{ %s\n} 2>&1\necho '<>'; %s\n", command, readersPause)
	}
	shown := strings.Split(w.output(w.shell(script)), "<>\n")
	for i, want := range wants {
		pattern := strings.ReplaceAll(regexp.QuoteMeta(squeeze(want)), "…", ".*")
		if !regexp.MustCompile("(?i)^" + pattern + "$").MatchString(squeeze(shown[i])) {
			w.Errorf("$ %s\n%s\nThe page shows:\n%s", commands[i], shown[i], want)
		}
	}
}

func squeeze(text string) string { return strings.Join(strings.Fields(text), " ") }

func blocks(page, language string) (all []string) {
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(page, -1) {
		all = append(all, match[1])
	}
	return all
}

func transcript(text string) (commands, outputs []string) {
	for line := range strings.Lines(text) {
		last := len(commands) - 1
		if command, ok := strings.CutPrefix(line, "$ "); ok {
			commands, outputs = append(commands, command), append(outputs, "")
		} else if strings.Count(commands[last], "'")%2 == 1 {
			commands[last] += line
		} else {
			outputs[last] += line
		}
	}
	return commands, outputs
}

func (w world) shell(script string) *exec.Cmd {
	cmd := exec.Command("sh", "-c", script)
	path := filepath.Dir(clustertest.Binary(w, "tollgate")) + ":" + os.Getenv("PATH")
	cmd.Dir = w.TempDir()
	cmd.Env = append(os.Environ(), "PATH="+path, "TMPDIR="+cmd.Dir, "no_proxy=*", "GORACE=atexit_sleep_ms=0")
	return cmd
}

// terminal runs a script until the test ends, and returns the lines that it prints.
func (w world) terminal(script string) *bufio.Scanner {
	cmd := w.shell(script)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := cmd.StdoutPipe()
	w.must(err)
	w.background(cmd)
	w.Cleanup(func() { syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })
	return bufio.NewScanner(out)
}
