package procs

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

const asNode = "-as-a-node"

// As a node, the test's program prints what it was started with.
func init() {
	if len(os.Args) > 1 && os.Args[1] == asNode {
		SlackenTimers()
		input, _ := io.ReadAll(os.Stdin)
		fmt.Printf("%d %q %s", os.Getpid(), os.Args[2:], input)
		os.Exit(0)
	}
}

func TestAProcessThatExecutesItselfStartsAsItWasAskedTo(t *testing.T) {
	for _, env := range [][]string{nil, {slackened + "="}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		node := exec.CommandContext(ctx, os.Args[0], asNode, "two words", "")
		node.Env, node.Stdin = append(os.Environ(), env...), strings.NewReader("input")
		got, err := node.Output()
		if err != nil {
			t.Fatalf("with %q it did not start: %v", env, err)
		}
		if want := fmt.Sprintf(`%d ["two words" ""] input`, node.Process.Pid); string(got) != want {
			t.Errorf("with %q it printed %s, want %s", env, got, want)
		}
	}
}
