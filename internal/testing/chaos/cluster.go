package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
	"github.com/quorlog/quorlog/internal/testing/chaos/netfault"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// At peak load, a host of a scenario with hasSharedHosts has 15 gateways.
const hostCount, minGatewaysPerHost = 40, 4

func startCluster(r *run) (err error) {
	if r.directory, err = os.MkdirTemp(r.config.DataParent, "quorlog-chaos-"); err != nil {
		return err
	}
	r.addCleanup(func() error { return os.RemoveAll(r.directory) })
	r.addCleanup(r.saveLogsAfterFailure)
	r.addCleanup(r.findCrashReports)
	r.addCleanup(func() error { return r.network.SetConditions(netfault.Conditions{}) })

	if r.scenario.hasPrebuiltLog {
		if err := r.config.PrebuiltLog.buildOnce(r.ctx, r.config); err != nil {
			return err
		}
	}
	if r.scenario.hasForeignDirectories {
		if err := buildForeignDirectories(r); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(r.ctx, 2*progressTimeout)
	defer cancel()
	r.cluster, err = localcluster.Start(ctx, r.planCluster())
	if err != nil {
		return err
	}
	r.addCleanup(func() error { return errors.Join(r.cluster.Kill(selectAllMembers(r)...), r.cluster.Stop()) })
	go r.watchExits()
	return nil
}

func (r *run) planCluster() localcluster.Config {
	config := localcluster.Config{
		Executable: r.config.Executable, Directory: r.directory,
		VoterCount: voterCount, FollowerCount: r.config.FollowerCount, GatewayCount: r.config.GatewayCount, VoterLimits: r.config.VoterLimits,
		BasePort: localcluster.DefaultBasePort, HasDistinctIPs: true, IsSecure: r.config.IsSecure, Archive: r.planArchive(),
		UsesRelays:       r.scenario.usesRelays,
		FollowersPerHost: r.scenario.followersPerHost, ZoneCount: r.scenario.zoneCount,
	}
	if r.scenario.hasForeignDirectories {
		config.CreationFlags = []string{"--share-archive"}
	}
	if r.scenario.hasLaggingVoter {
		config.DeferredNames = []string{laggingVoterName}
	}
	if r.scenario.hasSharedHosts {
		config.GatewaysPerHost = max(minGatewaysPerHost, config.GatewayCount/hostCount)
	}
	if r.scenario.joinsGateways {
		for index := range config.GatewayCount * 5 / 6 {
			config.DeferredNames = append(config.DeferredNames, fmt.Sprint("gateway-", config.GatewayCount-index))
		}
	}
	config.WrapCommand = func(member localcluster.Member) []string {
		if r.scenario.logsViews {
			member.Command = append(member.Command, "--log-level", "debug")
		}
		if r.scenario.hasLargeIndex && member.Role == service.RoleVoter && config.VoterLimits.MemoryBytes == 0 {
			member.Command = append(member.Command, "--index-memory", fmt.Sprint(dedup.DefaultMemoryBytes))
		}
		member.Command = append(member.Command, r.scenario.memberFlags[member.Role]...)
		if member.Role == service.RoleGateway {
			return member.Command
		}
		if err := errors.Join(r.prepareDisk(member), r.installCommonHistory(member), r.installPrebuiltLog(member, config.ListVoterAddresses())); err != nil {
			r.abort(err)
			return member.Command
		}
		if !r.scenario.interceptsFsync() {
			return member.Command
		}
		return r.disks[member.Name].injector.WrapCommand(member.Command)
	}
	return config
}

func (r *run) installPrebuiltLog(member localcluster.Member, voterAddresses []string) error {
	switch {
	case !r.scenario.hasPrebuiltLog || member.Role != service.RoleVoter:
		return nil
	case r.scenario.hasLaggingVoter && member.Name == laggingVoterName:
		return r.config.PrebuiltLog.installState(member, voterAddresses)
	default:
		return r.config.PrebuiltLog.installLog(member, voterAddresses)
	}
}

func (r *run) prepareDisk(member localcluster.Member) error {
	injector, err := fsyncfault.NewInjector()
	if err != nil {
		return err
	}
	r.addCleanup(injector.Close)
	r.disks[member.Name] = &disk{injector: injector}
	if !r.scenario.hasMemoryDisks {
		return nil
	}
	if err := errors.Join(os.MkdirAll(member.DataDirectory, 0o700), mountMemoryDisk(member.DataDirectory, 0, memoryDiskSizeOption)); err != nil {
		return err
	}
	r.addCleanup(func() error { return unix.Unmount(member.DataDirectory, unix.MNT_DETACH) })
	return nil
}

func (r *run) watchExits() {
	for {
		select {
		case exit := <-r.cluster.UnexpectedExits():
			r.exitMutex.Lock()
			if _, isPermitted := r.permittedExitPIDs.Load(exit.Member.PID); !isPermitted {
				r.abort(exit)
			}
			r.exitMutex.Unlock()
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *run) listVoterAddresses() []string {
	return r.cluster.ListMembers().FilterByRole(service.RoleVoter).ListAddresses()
}

// useClient calls use with a new client of the cluster, and then closes that client.
func (r *run) useClient(timeout time.Duration, use func(*client.Client) error) error {
	connection, err := client.New(client.Config{Servers: r.listVoterAddresses(), Credentials: r.cluster.GetClientSource(), Timeout: timeout})
	if err != nil {
		return err
	}
	defer connection.Close()
	return use(connection)
}

func (r *run) getLogDirectory() string { return filepath.Join(r.directory, "logs") }

// getOutputPrefix returns the path that the names of the run's output files start with.
func (r *run) getOutputPrefix() string {
	return filepath.Join(r.config.OutputDirectory, fmt.Sprintf("%s-%d", r.scenario.Name, r.config.Seed))
}

// findCrashReports also finds the panics of processes whose exit was requested or permitted.
func (r *run) findCrashReports() error {
	logs := os.DirFS(r.getLogDirectory())
	names, err := fs.Glob(logs, "*.log")
	for _, name := range names {
		content, readErr := fs.ReadFile(logs, name)
		if report := localcluster.CrashPattern.Find(content); report != nil {
			readErr = fmt.Errorf("%s has a crash report:\n%s", name, report)
		}
		err = errors.Join(err, readErr)
	}
	return err
}

func (r *run) saveLogsAfterFailure() error {
	directory := r.getOutputPrefix() + "-logs"
	if err := os.RemoveAll(directory); err != nil || len(r.result.Failures) == 0 {
		return err
	}
	return os.CopyFS(directory, os.DirFS(r.getLogDirectory()))
}

// verifyVoterDisks checks the stopped voters' own files, because a read could have been served
// from another member. Of voters that share a prebuilt log, it checks only one that copied it.
func (r *run) verifyVoterDisks() error {
	var checks errgroup.Group
	for _, name := range selectRemainingVoters(r) {
		if r.scenario.hasPrebuiltLog && (!r.scenario.hasLaggingVoter || name != laggingVoterName) {
			continue
		}
		checks.Go(func() error {
			report, err := voterstore.Verify(vfs.OS, r.cluster.GetMember(name).DataDirectory)
			if err == nil && len(report.Damage) > 0 {
				return fmt.Errorf("the disk of %s is damaged after the run: %+v", name, report.Damage)
			}
			return err
		})
	}
	return checks.Wait()
}
