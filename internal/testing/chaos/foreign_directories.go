package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	// foreignIDPrefix starts the request ID of every event that the cluster under test never committed.
	foreignIDPrefix   = "foreign-"
	foreignEventCount = 300
	// commonEventCount events precede the fork.
	commonEventCount = 20
)

// directorySource is a cluster whose voters have the names and addresses of the one under test.
type directorySource string

const (
	// sourceCommon is the cluster under test at the time of the fork.
	sourceCommon directorySource = "common"
	// sourceFork is a block-level clone of that, which has committed other events under the same cluster ID.
	sourceFork directorySource = "fork"
	// sourceOther has its own cluster ID, and shares the archive of the cluster under test.
	sourceOther directorySource = "other"
	// sourceRestored is what `quorlog restore` builds from the archive of sourceOther.
	sourceRestored directorySource = "restored"
)

func (r *run) getSourceClusterDirectory(source directorySource) string {
	return filepath.Join(r.directory, "sources", string(source))
}

// getSourceDirectory returns the data directory that source has for the named voter.
func (r *run) getSourceDirectory(source directorySource, name string) string {
	if source == sourceRestored {
		return r.getSourceClusterDirectory(source)
	}
	return filepath.Join(r.getSourceClusterDirectory(source), "data", name)
}

// buildForeignDirectories runs before the cluster under test, because the sources use its addresses.
func buildForeignDirectories(r *run) error {
	otherArchive := archive.Options{
		Config: objectstore.Config{Location: r.getArchivePath()}, WindowBytes: smallWindowBytes, Interval: time.Second,
	}
	var otherID string
	recordID := func(_ context.Context, cluster *localcluster.Cluster) error {
		otherID = cluster.GetClusterID()
		return nil
	}
	return composeSteps(
		runSourceCluster(sourceOther, otherArchive, recordID, appendNumberedEvents(foreignIDPrefix, foreignEventCount), waitUntilArchived(foreignEventCount)),
		func(r *run) error {
			return r.runQuorlog(nil, "restore", "--archive", otherArchive.Location, "--data-dir", r.getSourceDirectory(sourceRestored, ""),
				"--cluster-id", otherID, "--end-offset", fmt.Sprint(foreignEventCount), "--rehearsal")
		},
		runSourceCluster(sourceFork, archive.Options{}, appendNumberedEvents("common-", commonEventCount)),
		func(r *run) error {
			var err error
			for _, name := range sortedVoterNames {
				err = errors.Join(err, localcluster.CloneDirectory(r.getSourceDirectory(sourceCommon, name), r.getSourceDirectory(sourceFork, name)))
			}
			return err
		},
		// Reboots give the fork higher terms and incarnations than the original has. Without one, its terms are equal.
		runSourceCluster(sourceFork, archive.Options{}, rebootRepeatedly(drawElement(r.random, 0, 1, 3)), appendNumberedEvents(foreignIDPrefix, foreignEventCount)),
	)(r)
}

// sourceAction uses a running source cluster.
type sourceAction func(ctx context.Context, cluster *localcluster.Cluster) error

func runSourceCluster(source directorySource, archiveOptions archive.Options, actions ...sourceAction) step {
	return func(r *run) error {
		ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
		defer cancel()
		cluster, err := localcluster.Start(ctx, localcluster.Config{
			Executable: r.config.Executable, Directory: r.getSourceClusterDirectory(source), VoterCount: voterCount,
			BasePort: localcluster.DefaultBasePort, HasDistinctIPs: true, Archive: archiveOptions,
		})
		if err == nil {
			for index := 0; index < len(actions) && err == nil; index++ {
				err = actions[index](ctx, cluster)
			}
			err = errors.Join(err, cluster.Kill(cluster.ListMembers().ListNames()...), cluster.Stop())
		}
		if err != nil {
			return fmt.Errorf("build the directories of source %q: %w", source, err)
		}
		return nil
	}
}

// appendNumberedEvents gives each event a batch of its own.
func appendNumberedEvents(requestIDPrefix string, count int) sourceAction {
	return func(ctx context.Context, cluster *localcluster.Cluster) error {
		producer, err := client.New(client.Config{Servers: cluster.ListMembers().ListAddresses()})
		if err != nil {
			return err
		}
		defer producer.Close()
		for index := range count {
			if _, err := producer.Append(ctx, fmt.Sprint(requestIDPrefix, index), client.Event{Data: []byte(requestIDPrefix)}); err != nil {
				return err
			}
		}
		return nil
	}
}

func rebootRepeatedly(count int) sourceAction {
	return func(ctx context.Context, cluster *localcluster.Cluster) (err error) {
		for ; count > 0 && err == nil; count-- {
			err = errors.Join(cluster.Reboot(cluster.ListMembers().ListNames()...), cluster.WaitUntilReady(ctx))
		}
		return err
	}
}

func waitUntilArchived(endOffset event.Offset) sourceAction {
	return func(ctx context.Context, cluster *localcluster.Cluster) error {
		isArchived := statusCondition{"archived", func(s service.Status) bool { return s.Archive.EndOffset >= endOffset }}
		for {
			err := isArchived.checkMember(ctx, cluster.ListMembers()[0])
			if err == nil || !notify.Sleep(ctx, pollInterval) {
				return err
			}
		}
	}
}

// installCommonHistory starts a voter of the cluster under test at the point of the fork.
func (r *run) installCommonHistory(member localcluster.Member) error {
	if !r.scenario.hasForeignDirectories || r.scenario.hasPrebuiltLog || member.Role != service.RoleVoter {
		return nil
	}
	source := r.getSourceDirectory(sourceCommon, member.Name)
	return errors.Join(localcluster.CloneDirectory(member.DataDirectory, source), os.RemoveAll(source))
}

// expectNoForeignEvent reads the start of the log from each of the members, at both consistencies.
// A member that does not answer within timeout passes.
func expectNoForeignEvent(timeout time.Duration, members selector) step {
	return func(r *run) error {
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		defer cancel()
		var reads errgroup.Group
		for _, name := range members(r) {
			for _, consistency := range []string{"follower&min_end_offset=0", "leader"} {
				// A member may notice at the end of a long page that the log continues differently.
				for _, limit := range []int{1, commonEventCount + 1, foreignEventCount} {
					path := fmt.Sprintf("/v1/events?from=0&limit=%d&consistency=%s", limit, consistency)
					reads.Go(func() error {
						if page, _ := r.cluster.GetMember(name).SendRequest(ctx, http.MethodGet, path, nil); bytes.Contains(page, []byte(foreignIDPrefix)) {
							return fmt.Errorf("P2: %s answered GET %s with an event of another history", name, path)
						}
						return nil
					})
				}
			}
		}
		return reads.Wait()
	}
}
