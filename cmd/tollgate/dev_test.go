package main

import (
	"bufio"
	"errors"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func TestWhatDevSaysToTryWorks(t *testing.T) {
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	dev := exec.CommandContext(t.Context(), "tollgate", "dev", "--any-ports")
	dev.Cancel = func() error { return dev.Process.Signal(os.Interrupt) }
	out, _ := dev.StdoutPipe()
	if err := dev.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dev.Wait() })

	var said string
	for lines := bufio.NewScanner(out); strings.Count(said, "\n") < strings.Count(welcome, "\n") && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	_, script, _ := strings.Cut(said, "another terminal:")
	script = strings.Replace(script, "\n  check\n", "\n  sleep 1; check\n", 1) // as a person would take
	got, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?s)200 OK.*enforced everywhere.*401 Unauthorized.*key_revoked`).Match(got) {
		t.Errorf("%s\nended with %v, and printed\n%s", script, err, got)
	}
}

// The gate listens a while after its ports are chosen, and the system would give one that is free to anybody meanwhile.
func TestDevHoldsItsPortsUntilItListens(t *testing.T) {
	d, err := newDev(t.TempDir(), "", true)
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	for _, address := range []string{d.keeper.Listen, d.keeper.Admin, d.gate.HTTP, d.gate.GRPC, d.gate.SPOE} {
		local, _ := net.ResolveTCPAddr("tcp", address)
		if _, err := (&net.Dialer{LocalAddr: local}).Dial("tcp", "127.0.0.1:1"); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("another program's connection could take %s: %v", address, err)
		}
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
	}
}

// A script may be asking for the gate while dev starts. If its connection were kept, it would never be answered.
func TestDevHoldsNoStrangersConnection(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	stranger, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	d := new(dev)
	defer d.close()
	if d.hold(l); len(d.held) != 2 || d.held[1].RemoteAddr().String() != d.held[0].LocalAddr().String() {
		t.Error("it does not hold both ends of its own connection")
	}
}
