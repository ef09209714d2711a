package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// tokenVariable has no flag, because every user can read the arguments of a process.
const tokenVariable = "QUORLOG_TOKEN"

// connectionFlags select the cluster of a client command.
type connectionFlags struct {
	servers     []string
	clusterID   clusterIDFlag
	clusterFile string
	timeout     time.Duration

	credentialsDirectory, caFile, tokenFile string
	// keyHolderToken, unless empty, replaces the token that the flags select.
	keyHolderToken string
	// ignoresClusterIDFile accepts any cluster, whatever --credentials holds.
	ignoresClusterIDFile bool
}

// addConnectionFlags registers the flags for the servers, the timeout and the credentials.
func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection, flags := &connectionFlags{}, command.Flags()
	devConfig := localcluster.Config{BasePort: localcluster.DefaultBasePort, VoterCount: localcluster.DefaultVoterCount}
	flags.StringSliceVar(&connection.servers, "servers", devConfig.ListVoterAddresses(), "native `ADDRESS,...` (host:port) of any members")
	flags.Lookup("servers").DefValue = "the voters of quorlog dev"
	flags.StringVar(&connection.clusterFile, "cluster-file", "", "cluster.json `FILE` that lists the members, instead of --servers")
	flags.DurationVar(&connection.timeout, "timeout", defaultClientTimeout, "how long to retry without progress")
	flags.StringVar(&connection.credentialsDirectory, "credentials", "", "`DIR` with the files ca.pem and token (default that of --cluster-file)")
	flags.StringVar(&connection.caFile, "ca-file", "", "`FILE` with the cluster's CA certificates, instead of that in --credentials")
	flags.StringVar(&connection.tokenFile, "token-file", "", "`FILE` with the token, instead of $"+tokenVariable+" or that in --credentials")
	markAlternatives(command, "servers", "cluster-file")
	return connection
}

// listServers returns the addresses that the flags select. Among those of a cluster file, the
// members with preferredRole come first, in random order.
func (f *connectionFlags) listServers(preferredRole service.Role) ([]string, error) {
	if f.timeout <= 0 {
		return nil, fmt.Errorf("--timeout is %s; use a positive duration such as 10s", f.timeout)
	}
	if f.clusterFile == "" {
		return f.servers, nil
	}
	manifest, err := localcluster.ReadManifest(f.clusterFile)
	if err != nil {
		return nil, fmt.Errorf("--cluster-file: %w; name the cluster.json that a running `quorlog dev` keeps in its --data-dir", err)
	}
	servers := manifest.Members.FilterByRole(preferredRole).ListAddresses()
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	for _, member := range manifest.Members {
		if member.Role != preferredRole {
			servers = append(servers, member.Address)
		}
	}
	return servers, nil
}

func (f *connectionFlags) newClient(preferredRole service.Role) (*client.Client, error) {
	servers, err := f.listServers(preferredRole)
	if err != nil {
		return nil, err
	}
	source, err := f.selectCredentials()
	if err != nil {
		return nil, err
	}
	clusterID, err := f.readPinnedClusterID()
	if err != nil {
		return nil, err
	}
	// checkOffsetArgument examines each offset that a command does not get from the cluster.
	cluster, err := client.New(client.Config{Servers: servers, Timeout: f.timeout, CompletesArrivingPages: true, ClusterID: (*clusterIDFlag)(&clusterID).String(), AllowUnpinnedReads: true, Credentials: source})
	if errors.Is(err, os.ErrNotExist) && f.caFile == "" && f.tokenFile == "" {
		err = fmt.Errorf("%w; set --credentials to a directory with ca.pem and token, such as quorlog-credentials/admin", err)
	}
	return cluster, err
}

// readPinnedClusterID returns the only cluster that the command may use, or zero.
func (f *connectionFlags) readPinnedClusterID() (event.ClusterID, error) {
	if f.ignoresClusterIDFile {
		return event.ClusterID(f.clusterID), nil
	}
	return selectClusterID(event.ClusterID(f.clusterID), f.credentialsDirectory)
}

func (f *connectionFlags) selectCredentials() (client.Credentials, error) {
	source := credentials.NewDirectorySource(f.credentialsDirectory)
	if f.credentialsDirectory == "" && f.clusterFile != "" {
		manifest, err := localcluster.ReadManifest(f.clusterFile)
		if err != nil {
			return source, fmt.Errorf("--cluster-file: %w", err)
		}
		source = manifest.Members[0].GetClientSource()
	}
	source.CAFile = cmp.Or(f.caFile, source.CAFile)
	if token := os.Getenv(tokenVariable); f.tokenFile != "" {
		source.TokenFile = f.tokenFile
	} else if token != "" {
		source.TokenFile, source.Token = "", token
	}
	if f.keyHolderToken != "" {
		source.TokenFile, source.Token = "", f.keyHolderToken
	}
	if hasToken := source.TokenFile != "" || source.Token != ""; hasToken != (source.CAFile != "") {
		return source, fmt.Errorf("a secure connection needs both --ca-file and a token from --token-file or $%s; pass both, or --credentials", tokenVariable)
	}
	return source, nil
}

// clientAction is the body of a command that uses a client.
type clientAction func(command *cobra.Command, cluster *client.Client, arguments []string) error

// bindVoterClient returns a cobra RunE that calls action with a client that prefers voters.
func (f *connectionFlags) bindVoterClient(action clientAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := f.newClient(service.RoleVoter)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return action(command, cluster, arguments)
	}
}
