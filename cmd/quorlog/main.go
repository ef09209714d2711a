// Command quorlog runs and uses a replicated, totally ordered event log.
package main

import (
	"os"

	"github.com/quorlog/quorlog/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
