package cluster

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// starve lets the process run for one fiftieth of the time, as a tight CPU quota would. It uses
// signals, since those need no privilege and act alike on an idle machine and on a busy one.
func (p *process) starve() error {
	const runs, waits = 5 * time.Millisecond, 245 * time.Millisecond
	p.hamper(func(ctx context.Context, node *os.Process) {
		for node.Signal(syscall.SIGSTOP); clock.Sleep(ctx, waits); node.Signal(syscall.SIGSTOP) {
			node.Signal(syscall.SIGCONT)
			time.Sleep(runs)
		}
	})
	return nil
}

// throttle stops the process for the rest of each period in which it has used its quota of processor time, as Linux does
// to a container. What it uses before the signal reaches it comes out of the next period.
func (p *process) throttle(quota time.Duration) error {
	const period, lookEvery = 100 * time.Millisecond, time.Millisecond
	p.hamper(func(ctx context.Context, node *os.Process) {
		allowed := processorTime(node.Pid)
		for ends := time.Now().Add(period); ctx.Err() == nil; ends = time.Now().Add(period) {
			allowed = min(allowed, processorTime(node.Pid)) + quota // what it left unused is gone
			if processorTime(node.Pid) < allowed {
				node.Signal(syscall.SIGCONT)
			}
			for processorTime(node.Pid) < allowed && time.Now().Before(ends) {
				time.Sleep(lookEvery)
			}
			if processorTime(node.Pid) >= allowed {
				node.Signal(syscall.SIGSTOP)
			}
			clock.Sleep(ctx, time.Until(ends))
		}
	})
	return nil
}

// processorTime is what all the threads of a process have used, or zero if it has gone.
func processorTime(pid int) time.Duration {
	const schedulersClock = 2 // of the three that Linux keeps for a process
	var used unix.Timespec
	unix.ClockGettime(int32(^pid<<3|schedulersClock), &used)
	return time.Duration(used.Nano())
}

// hamper runs a loop that stops and wakes the process, until relieve ends it and leaves the process running.
func (p *process) hamper(loop func(context.Context, *os.Process)) {
	p.relieve()
	ctx, stop := context.WithCancel(context.Background())
	node := p.latest.Load().Process
	var running sync.WaitGroup
	running.Go(func() { loop(ctx, node) })
	p.relief = func() {
		stop()
		running.Wait()
		node.Signal(syscall.SIGCONT)
	}
}

// stall holds up every sync to disk, and leaves the rest of the process running. A keeper that
// cannot sync can neither vote nor commit, but it still reports to the others.
func (p *process) stall() error {
	const syncs = "fsync,fdatasync"
	p.relieve()
	tracer := exec.Command("strace", "--follow-forks", "--output=/dev/null", "--trace="+syncs,
		"--inject="+syncs+":delay_enter=3600s", "--attach="+strconv.Itoa(p.latest.Load().Process.Pid))
	said, err := tracer.StderrPipe()
	if err == nil {
		err = tracer.Start()
	}
	if err != nil {
		return fmt.Errorf("a stall needs strace: %w", err)
	}
	p.relief = func() {
		tracer.Process.Kill() // the kernel lets its tracees go on
		tracer.Wait()
	}
	if line, _ := bufio.NewReader(said).ReadString('\n'); !strings.Contains(line, "attached") {
		p.relieve()
		return fmt.Errorf("strace could not attach: %s", line)
	}
	go io.Copy(io.Discard, said)
	return nil
}

// relieve ends a starving, a throttle or a stall, if there is one.
func (p *process) relieve() {
	if p.relief != nil {
		p.relief()
		p.relief = nil
	}
}
