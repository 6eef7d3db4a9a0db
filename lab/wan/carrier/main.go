// Command carrier is the process of a wan.Apart. It ends when its input does.
package main

import (
	"log"
	"os"

	"github.com/tollgate/tollgate/lab/wan"
)

func main() {
	if err := wan.Carry(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}
