// Command lace runs a node of a blocklace network and is its command-line client.
package main

import (
	"os"

	"github.com/salvora/blocklace/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
