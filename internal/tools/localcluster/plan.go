// Package localcluster runs a cluster of `quorlog serve` processes on one machine, for
// `quorlog dev` and for tests that inject faults.
//
// A cluster's directory holds:
//
//	cluster.json   the Manifest, while the cluster is up
//	voter-count    the size of the voter set, which is fixed at the first start
//	data/NAME/     a member's data directory
//	run/NAME/      a member's runtime directory
//	credentials/   what `quorlog init` creates, if the cluster is secure
//	logs/NAME.log  a member's standard output and error
package localcluster

import (
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/service"
)

// The defaults of `quorlog dev`.
const (
	DefaultBasePort   = 7400
	DefaultVoterCount = 5
)

// portsPerMember counts the native and gossip port, the HTTP port above it, and the Kafka port.
// The Kafka ports follow the pairs of all members.
const portsPerPair, portsPerMember = 2, 3

// Config describes a cluster.
type Config struct {
	// Executable is the absolute path of the quorlog binary.
	Executable string
	Directory  string

	VoterCount, FollowerCount, GatewayCount int
	// ZoneCount, unless 0, spreads the hosts of each role over so many zones in turn.
	ZoneCount int
	// DrainTimeout is each member's --drain-timeout.
	DrainTimeout time.Duration
	// NamePrefix precedes the name of each member.
	NamePrefix string

	// VoterLimits holds each voter to a part of the machine.
	VoterLimits VoterLimits

	// DeferredNames are the members that Start leaves to StartDeferredMembers.
	DeferredNames []string

	// BasePort is the first of the members' consecutive ports. See ReservePorts.
	BasePort int
	// HasDistinctIPs gives each member its own loopback IP, for firewall rules to match.
	// Clusters with different ports get different IPs.
	HasDistinctIPs bool
	// FollowersPerHost and GatewaysPerHost, with HasDistinctIPs, make so many consecutive members of that role share one IP. The default is 1.
	FollowersPerHost, GatewaysPerHost int
	// UsesRelays starts the members with --relay always. That moves work from the leader to the gateways, which get more of the CPUs.
	UsesRelays bool
	// Archive is for every voter. Start creates it if it is a directory.
	Archive archive.Options
	// IsSecure gives every member credentials.
	IsSecure bool
	// CreationFlags are further flags of `quorlog cluster create`.
	CreationFlags []string
	// HasReleasedMembers passes the cluster ID and DrainTimeout in the environment, because earlier releases reject the flags.
	HasReleasedMembers bool
	// WrapCommand, unless nil, returns the command to run instead of member.Command. A wrapper
	// program must exec the member, so that signals reach it.
	WrapCommand func(member Member) []string
}

// CountMembers returns the size of the cluster.
func (c Config) CountMembers() int { return c.VoterCount + c.FollowerCount + c.GatewayCount }

func (c Config) getLastPort() int { return c.BasePort + portsPerMember*c.CountMembers() - 1 }

func (c Config) validate() error {
	const maxRoleCount = 10_000
	switch {
	case !slices.Contains([]int{1, 3, 5}, c.VoterCount):
		return fmt.Errorf("--voters is %d; use 1, 3 or 5", c.VoterCount)
	case c.FollowerCount < 0 || c.FollowerCount > maxRoleCount:
		return fmt.Errorf("--followers is %d; use 0 to %d", c.FollowerCount, maxRoleCount)
	case c.GatewayCount < 0 || c.GatewayCount > maxRoleCount:
		return fmt.Errorf("--gateways is %d; use 0 to %d", c.GatewayCount, maxRoleCount)
	case c.ZoneCount < 0 || c.ZoneCount > maxRoleCount:
		return fmt.Errorf("--zones is %d; use 0 to %d", c.ZoneCount, maxRoleCount)
	case c.DrainTimeout < 0:
		return fmt.Errorf("--drain-timeout is %s; use 0 or more", c.DrainTimeout)
	case c.Directory == "":
		return fmt.Errorf("--data-dir is empty; name a directory")
	}
	portCount := portsPerMember * c.CountMembers()
	if maxBasePort := math.MaxUint16 + 1 - portCount; c.BasePort < 1 || c.BasePort > maxBasePort {
		return fmt.Errorf("--base-port is %d and the members need %d ports; use 1 to %d", c.BasePort, portCount, maxBasePort)
	}
	return nil
}

// getAddress returns the native address of the member with the given index.
func (c Config) getAddress(index int) netip.AddrPort {
	port := uint16(c.BasePort + portsPerPair*index)
	ip := [4]byte{127, 0, 0, 1}
	if c.HasDistinctIPs {
		indexInHost := max(0, index-c.VoterCount-c.FollowerCount) % max(1, c.GatewaysPerHost)
		if followerIndex := index - c.VoterCount; followerIndex >= 0 && followerIndex < c.FollowerCount {
			indexInHost = followerIndex % max(1, c.FollowersPerHost)
		}
		hostPort := port - uint16(portsPerPair*indexInHost)
		ip = [4]byte{127, 1, byte(hostPort >> 8), byte(hostPort)}
	}
	return netip.AddrPortFrom(netip.AddrFrom4(ip), port)
}

func getHTTPAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr(), address.Port()+1)
}

func (c Config) getKafkaAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(c.getAddress(index).Addr(), uint16(c.BasePort+portsPerPair*c.CountMembers()+index))
}

// ListVoterAddresses returns the voters' native addresses.
func (c Config) ListVoterAddresses() []string {
	addresses := make([]string, c.VoterCount)
	for index := range addresses {
		addresses[index] = c.getAddress(index).String()
	}
	return addresses
}

// getZone returns the zone of a member, which the members of its host share.
func (c Config) getZone(role service.Role, roleIndex int) string {
	if c.ZoneCount == 0 {
		return ""
	}
	membersPerHost := map[service.Role]int{service.RoleFollower: c.FollowersPerHost, service.RoleGateway: c.GatewaysPerHost}[role]
	return fmt.Sprint("zone-", roleIndex/max(1, membersPerHost)%c.ZoneCount+1)
}

func formatName(role service.Role, roleIndex int) string {
	return fmt.Sprintf("%s-%d", role, roleIndex+1)
}

// planMembers lists the voters, followers and gateways, in that order, sized for sharing cpus.
func planMembers(config Config, cpus []int) []Member {
	var members []Member
	addRole := func(role service.Role, count int) {
		for roleIndex := range count {
			name, address := config.NamePrefix+formatName(role, roleIndex), config.getAddress(len(members))
			httpAddress := getHTTPAddress(address).String()
			member := Member{
				Name:             name,
				Role:             role,
				Zone:             config.getZone(role, roleIndex),
				Address:          address.String(),
				HTTPURL:          "http://" + httpAddress,
				DataDirectory:    filepath.Join(config.Directory, "data", name),
				RuntimeDirectory: filepath.Join(config.Directory, "run", name),
				LogFile:          filepath.Join(config.Directory, "logs", name+".log"),
			}
			member.Command = slices.Concat(
				[]string{config.Executable, "serve", "--role", string(role), "--name", name, "--listen", member.Address, "--http-listen", httpAddress},
				listRoleFlags(config, member),
				listSizingFlags(config, role, roleIndex, cpus),
			)
			if !config.HasReleasedMembers {
				member.Command = append(member.Command, "--drain-timeout", config.DrainTimeout.String())
			}
			if member.Zone != "" {
				member.Command = append(member.Command, "--zone", member.Zone)
			}
			if role != service.RoleVoter {
				member.KafkaAddress = config.getKafkaAddress(len(members)).String()
				member.Command = append(member.Command, "--kafka-listen", member.KafkaAddress)
			}
			if config.IsSecure {
				member.addCredentials(config.GetAuthorityDirectory())
			}
			if config.WrapCommand != nil {
				member.Command = config.WrapCommand(member)
			}
			members = append(members, member)
		}
	}
	addRole(service.RoleVoter, config.VoterCount)
	addRole(service.RoleFollower, config.FollowerCount)
	addRole(service.RoleGateway, config.GatewayCount)
	return members
}

func listRoleFlags(config Config, member Member) []string {
	voters := config.ListVoterAddresses()
	switch member.Role {
	case service.RoleVoter:
		for index, address := range voters {
			voters[index] = config.NamePrefix + formatName(service.RoleVoter, index) + "=" + address
		}
		return append(config.Archive.ListFlags(), "--data-dir", member.DataDirectory, "--runtime-dir", member.RuntimeDirectory, "--voters", strings.Join(voters, ","))
	case service.RoleFollower:
		return []string{"--data-dir", member.DataDirectory, "--join", strings.Join(voters, ",")}
	default:
		return []string{"--join", strings.Join(voters, ",")}
	}
}
