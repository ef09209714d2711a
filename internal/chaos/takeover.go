package chaos

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/quorlog/quorlog/internal/localcluster"
	"github.com/quorlog/quorlog/internal/service"
)

// replacementIP is outside the addresses that localcluster assigns.
const replacementIP = "127.2.0.1"

// planReplacement describes a new machine with the name of the replaced voter.
func (r *run) planReplacement() localcluster.Member {
	replaced, directory := r.cluster.GetMember(r.replacedName), filepath.Join(r.directory, "replacement")
	replacer := strings.NewReplacer(
		netip.MustParseAddrPort(replaced.Address).Addr().String()+":", replacementIP+":",
		replaced.DataDirectory, filepath.Join(directory, "data"),
		replaced.RuntimeDirectory, filepath.Join(directory, "run"),
	)
	replacement := localcluster.Member{
		Name:    "the new " + replaced.Name,
		HTTPURL: replacer.Replace(replaced.HTTPURL), ClientCredentials: replaced.ClientCredentials,
		LogFile: filepath.Join(r.getLogDirectory(), replaced.Name+"-replacement.log"),
	}
	for _, argument := range replaced.Command {
		replacement.Command = append(replacement.Command, replacer.Replace(argument))
	}
	return replacement
}

// startReplacement starts a process with the name of one voter, a new address and an empty
// disk. It runs until the end of the run. Selectors keep naming the old machine.
func startReplacement(voter selector) step {
	return func(r *run) error {
		r.replacedName = voter(r)[0]
		replacement := r.planReplacement()
		r.logf("start  %s at %s", replacement.Name, replacementIP)
		logFile, err := os.Create(replacement.LogFile)
		if err != nil {
			return err
		}
		defer logFile.Close()
		ctx, killProcess := context.WithCancel(context.Background())
		command := exec.CommandContext(ctx, replacement.Command[0], replacement.Command[1:]...)
		command.Env = localcluster.FilterEnvironment(os.Environ())
		command.Stdout, command.Stderr = logFile, logFile
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err := command.Start(); err != nil {
			killProcess()
			return err
		}
		exited := make(chan struct{})
		go func() {
			defer close(exited)
			if _ = command.Wait(); ctx.Err() == nil {
				r.abort(fmt.Errorf("%s exited (%s)", replacement.Name, command.ProcessState))
			}
		}()
		r.addCleanup(func() error {
			killProcess()
			<-exited
			return nil
		})
		return nil
	}
}

func expectReadyReplacement(r *run) error { return r.waitForStatus(r.planReplacement(), isRecovered) }

// expectListedReplacement waits until a gateway has the new machine's address.
func expectListedReplacement(r *run) error {
	replacementURL := r.planReplacement().HTTPURL
	return r.waitUntil("the new machine in gossip", func() error {
		members, err := r.cluster.ListMembers().FilterByRole(service.RoleGateway)[0].FetchMembers(r.ctx)
		if err == nil && !slices.ContainsFunc(members, func(m service.Member) bool { return m.HTTPURL == replacementURL && m.State == service.Alive }) {
			return fmt.Errorf("no live member has the URL %s", replacementURL)
		}
		return err
	})
}
