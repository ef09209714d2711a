package localcluster

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func getFlagValue(member Member, flag string) string {
	if index := slices.Index(member.Command, flag); index >= 0 {
		return member.Command[index+1]
	}
	return ""
}

func listCPUs(count int) (cpus []int) {
	for cpu := range count {
		cpus = append(cpus, cpu)
	}
	return cpus
}

func TestLargeClusterSharesTheMachine(t *testing.T) {
	config := Config{VoterCount: 5, FollowerCount: 30, GatewayCount: 600, BasePort: DefaultBasePort, HasDistinctIPs: true}
	if config.UsesEphemeralPorts() {
		t.Error("the default ports reach the ephemeral range")
	}
	members := planMembers(config, listCPUs(32))
	roleByCPU, isUsedIP := map[string]service.Role{}, map[netip.Addr]bool{}
	for _, member := range members {
		isUsedIP[netip.MustParseAddrPort(member.Address).Addr()] = true
		for cpu := range strings.SplitSeq(getFlagValue(member, "--cpus"), ",") {
			if role, isUsed := roleByCPU[cpu]; isUsed && role != member.Role {
				t.Fatalf("%s shares CPU %q with a %s", member.Name, cpu, role)
			}
			roleByCPU[cpu] = member.Role
		}
	}
	if len(isUsedIP) != 635 {
		t.Errorf("the members have %d IPs, expected 635", len(isUsedIP))
	}
	if threads := getFlagValue(members[634], "--threads"); threads != "1" {
		t.Errorf("a gateway has --threads %q, expected 1", threads)
	}
	if cpus := getFlagValue(planMembers(config, listCPUs(2))[0], "--cpus"); cpus != "" {
		t.Errorf("on 2 CPUs a voter has --cpus %q, expected no pinning", cpus)
	}
}

func reservePorts(t *testing.T, memberCount int) *PortReservation {
	t.Helper()
	reservation, err := ReservePorts(memberCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	return reservation
}

func TestReservationsExcludeEachOtherAndBoundPorts(t *testing.T) {
	const memberCount = 40
	first, second := reservePorts(t, memberCount), reservePorts(t, memberCount)
	if distance := max(first.BasePort-second.BasePort, second.BasePort-first.BasePort); distance < memberCount*portsPerMember {
		t.Errorf("the reservations at %d and %d overlap", first.BasePort, second.BasePort)
	}
	listener, err := net.Listen("tcp", Config{BasePort: first.BasePort}.getAddress(1).String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	first.Release()
	if third := reservePorts(t, memberCount); third.BasePort == first.BasePort {
		t.Errorf("the reservation at %d includes the bound address %s", third.BasePort, listener.Addr())
	}
}

// newShellConfig runs script instead of each member, with the member's name as $0.
func newShellConfig(t *testing.T, script string) Config {
	return Config{
		Directory: t.TempDir(), VoterCount: 3, BasePort: reservePorts(t, 3).BasePort,
		WrapCommand: func(member Member) []string { return []string{"sh", "-c", script, member.Name} },
	}
}

func TestStartQuotesTheLogOfAMemberThatExits(t *testing.T) {
	t.Setenv("QUORLOG_NAME", "inherited")
	config := newShellConfig(t, `[ $0 = voter-2 ] || exec sleep 600; echo "locked$QUORLOG_NAME"; exit 1`)
	staleManifestPath := filepath.Join(config.Directory, ManifestName)
	if err := os.WriteFile(staleManifestPath, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	// The second start shows that the first released the directory, and omits the older output.
	for range 2 {
		_, err := Start(t.Context(), config)
		if exit, hasExited := errors.AsType[*ExitError](err); !hasExited || exit.Member.Name != "voter-2" || exit.LogTail != "locked" {
			t.Fatalf("error = %v, expected the exit of voter-2 with its log", err)
		}
	}
	if _, err := os.Stat(staleManifestPath); err == nil {
		t.Error("the stale manifest still exists")
	}
}

func TestStartNamesAMemberThatIsNotReadyAtTheDeadline(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := Start(ctx, newShellConfig(t, "exec sleep 600"))
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "is not ready") {
		t.Errorf("error = %v, expected a deadline error that names a member", err)
	}
}

func TestStartRejectsInvalidConfigs(t *testing.T) {
	directory := t.TempDir()
	for expected, config := range map[string]Config{
		"--voters is 4":        {VoterCount: 4},
		"--followers is -1":    {VoterCount: 1, FollowerCount: -1},
		"--gateways is 99999":  {VoterCount: 1, GatewayCount: 99999},
		"--data-dir is empty":  {VoterCount: 1},
		"--base-port is 65535": {VoterCount: 1, Directory: directory, BasePort: 65535},
	} {
		if _, err := Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

func TestGatewaysOfAHostShareAnIP(t *testing.T) {
	config := Config{VoterCount: 5, FollowerCount: 2, GatewayCount: 7, BasePort: DefaultBasePort, HasDistinctIPs: true, GatewaysPerHost: 3}
	var memberCounts []int
	for index := range config.CountMembers() {
		if index == 0 || config.getAddress(index).Addr() != config.getAddress(index-1).Addr() {
			memberCounts = append(memberCounts, 0)
		}
		memberCounts[len(memberCounts)-1]++
	}
	if expected := []int{1, 1, 1, 1, 1, 1, 1, 3, 3, 1}; !slices.Equal(memberCounts, expected) {
		t.Errorf("the hosts have %v members, expected %v", memberCounts, expected)
	}
}

func TestLimitedVotersGetCPUsOfTheirOwn(t *testing.T) {
	config := Config{VoterCount: 5, FollowerCount: 30, GatewayCount: 600, BasePort: DefaultBasePort, VoterLimits: VoterLimits{CPUCount: 2, MemoryBytes: 1 << 30}}
	members := planMembers(config, listCPUs(32))
	for index, expected := range map[int]string{0: "0,1", 4: "8,9", 5: "10,11,12,13"} {
		if actual := getFlagValue(members[index], "--cpus"); actual != expected {
			t.Errorf("%s has the CPUs %q, expected %q", members[index].Name, actual, expected)
		}
	}
	for flag, expected := range map[string]string{"--threads": "2", "--memory-limit": "1073741824", "--index-memory": ""} {
		if actual := getFlagValue(members[0], flag); actual != expected {
			t.Errorf("a voter's %s is %q, expected %q", flag, actual, expected)
		}
	}
	if config.checkVoterCPUs(listCPUs(10)) != nil || config.checkVoterCPUs(listCPUs(9)) == nil {
		t.Error("expected 10 CPUs to be accepted and 9 to be refused")
	}
}
