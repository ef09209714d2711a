package e2e

import (
	"errors"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

var fillDuration = flag.Duration("fill", 10*time.Second, "how long BenchmarkRead fills the log, at 70,000 appends a second")

// filledCluster is an idle cluster with a log of the standard workload.
type filledCluster struct {
	directory string
	// follower has the cold events in its cache. emptyFollower joined later, and reads it from follower.
	voter, gateway, follower, emptyFollower localcluster.Member
	// The cold events are the first eventCount events, which have left every member's memory.
	eventCount client.Offset
	dataBytes  int64
	// samples are spread over the cold events, and own their memory.
	samples []client.Record
}

func startFilledCluster(b *testing.B, payload string) *filledCluster {
	config := planCluster(b, localcluster.Config{
		VoterCount: 3, FollowerCount: 2, GatewayCount: 1,
		DeferredNames: []string{"follower-2"},
		WrapCommand: func(member localcluster.Member) []string {
			if member.Role == service.RoleFollower {
				member.Command = append(member.Command, "--cache-size", "64GiB", "--cache-write-rate", "1GiB")
			}
			if member.Role != service.RoleGateway {
				member.Command = append(member.Command, "--tail-size", "8MiB")
			}
			return member.Command
		},
	})
	cluster := startPlannedCluster(b, config)
	fill := exec.Command(config.Executable, "bench", "--cluster-file", cluster.ManifestPath(), "--payload", payload,
		"--rate", "70000", "--producers", "64", "--duration", fillDuration.String())
	if output, err := fill.CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	requireNoError(b, errors.Join(cluster.StartDeferredMembers(), cluster.WaitUntilReady(newWaitContext(b))))
	filled := &filledCluster{
		directory: config.Directory, eventCount: client.Offset(60_000 * fillDuration.Seconds()),
		voter: cluster.GetMember("voter-2"), gateway: cluster.GetMember("gateway-1"),
		follower: cluster.GetMember("follower-1"), emptyFollower: cluster.GetMember("follower-2"),
	}
	filled.scanColdEvents(b)
	return filled
}

func (c *filledCluster) scanColdEvents(b *testing.B) {
	const samplePeriod = 1009
	for record, err := range connectToMember(b, c.voter).Tail(b.Context(), 0) {
		requireNoError(b, err)
		if record.Offset == c.eventCount {
			return
		}
		c.dataBytes += int64(len(record.Data))
		if record.Offset%samplePeriod == 0 {
			record.Data = []byte(string(record.Data))
			c.samples = append(c.samples, record)
		}
	}
}

// dropPageCache makes the next read of every member's files come from the disk.
func (c *filledCluster) dropPageCache(b *testing.B) {
	requireNoError(b, filepath.WalkDir(filepath.Join(c.directory, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The request ID index has merged this file.
		} else if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	}))
}
