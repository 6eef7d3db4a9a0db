// Witness notes when the machine does not run it. For each line of its input it prints all such stalls so far, as one line of JSON.
//
// It is a process of its own, so that a test's own load or garbage cannot pass for the machine's stall.
// It sees a machine that is frozen or badly starved, and not a stall that struck only another process.
package main

import (
	"bufio"
	"encoding/json"
	"os"
	"time"

	"github.com/tollgate/tollgate/lab/host"
)

const (
	wakeEvery = 10 * time.Millisecond
	// leastStall is the least oversleeping that counts. Less is an ordinary wait for a core.
	leastStall = 20 * time.Millisecond
)

func main() {
	asked := make(chan struct{})
	go func() {
		defer close(asked)
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			asked <- struct{}{}
		}
	}()
	stalls, woke := host.Stalls{}, time.Now()
	wake := func() {
		now := time.Now()
		if late := now.Sub(woke) - wakeEvery; late >= leastStall {
			stalls = append(stalls, host.Span{From: now.UnixNano() - int64(late), To: now.UnixNano()})
		}
		woke = now
	}
	for tick := time.Tick(wakeEvery); ; {
		select {
		case <-tick:
			wake()
		case _, open := <-asked:
			if wake(); !open || json.NewEncoder(os.Stdout).Encode(stalls) != nil {
				return
			}
		}
	}
}
