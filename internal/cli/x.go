package cli

import (
	"fmt"
	"github.com/quorlog/quorlog/internal/httpapi"
	"github.com/quorlog/quorlog/internal/transport"
	"github.com/quorlog/quorlog/internal/uplink"
	"github.com/quorlog/quorlog/internal/wakeup"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
)

func init() {
	c := make(chan os.Signal, 1)
	signal.Notify(c, syscall.SIGUSR1)
	go func() {
		for range c {
			b, _ := os.ReadFile(os.Getenv("XFILE"))
			var f, t, g, m, th, rel, gc, gap int
			fmt.Sscanf(string(b), "%d,%d,%d,%d,%d,%d,%d,%d", &f, &t, &g, &m, &th, &rel, &gc, &gap)
			wakeup.Gap(gap)
			wakeup.Tune(f, t, g, m)
			transport.XRemote = rel == 1
			httpapi.XOff = rel == 2
			uplink.XChunk = max(1, gc)
			if slices.Contains(os.Args, "voter") {
				runtime.GOMAXPROCS(th)
			}
		}
	}()
}
