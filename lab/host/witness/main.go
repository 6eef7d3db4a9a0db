// Witness notes when the machine does not run it. For each line of its input it prints all such stalls so far, as one line of JSON.
//
// It is a process of its own, so that a test's own load or garbage cannot pass for the machine's stall.
// It sees a machine that is frozen or badly starved, and not a stall that struck only another process.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"os"

	"github.com/tollgate/tollgate/lab/host"
)

func main() {
	stalls := host.WatchStalls(context.Background())
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if json.NewEncoder(os.Stdout).Encode(stalls()) != nil {
			return
		}
	}
}
