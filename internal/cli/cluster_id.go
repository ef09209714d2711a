package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// clusterIDFlag is a flag value, which is zero until it is set.
type clusterIDFlag event.ClusterID

func (f *clusterIDFlag) Set(text string) error {
	id, err := event.ParseClusterID(text)
	*f = clusterIDFlag(id)
	return err
}

func (f *clusterIDFlag) String() string {
	if id := event.ClusterID(*f); !id.IsZero() {
		return id.String()
	}
	return ""
}

func (*clusterIDFlag) Type() string { return "ID" }

// selectClusterID returns flagValue, or else the ID in the file cluster-id of credentialsDirectory. It is zero without either.
func selectClusterID(flagValue event.ClusterID, credentialsDirectory string) (event.ClusterID, error) {
	if !flagValue.IsZero() || credentialsDirectory == "" {
		return flagValue, nil
	}
	path := filepath.Join(credentialsDirectory, credentials.ClusterIDFileName)
	content, err := credentials.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return event.ClusterID{}, nil
	} else if err != nil {
		return event.ClusterID{}, err
	}
	id, err := event.ParseClusterID(strings.TrimSpace(string(content)))
	if err != nil {
		return id, fmt.Errorf("%s: %w", path, err)
	}
	return id, nil
}

// checkOffsetArgument applies the service.HistoryGuard, so that a refusal names --cluster-id. With
// that flag, the client itself refuses any other cluster.
func checkOffsetArgument(command *cobra.Command, cluster *client.Client, offset event.Offset) error {
	if offset == 0 || command.Flag("cluster-id").Value.String() != "" {
		return nil
	}
	guard, err := fetchHistoryGuard(command.Context(), cluster)
	return cmp.Or(err, guard.CheckPosition(offset, event.ClusterID{}, "--cluster-id"))
}

// checkVersionArgument is checkOffsetArgument for the version that the append requestID expects of its key. A stored append passes.
func checkVersionArgument(command *cobra.Command, cluster *client.Client, requestID string, expectedVersion uint64) error {
	if expectedVersion == 0 || command.Flag("cluster-id").Value.String() != "" {
		return nil
	}
	guard, err := fetchHistoryGuard(command.Context(), cluster)
	refusal := guard.CheckVersion(expectedVersion, "--cluster-id")
	if refusal == nil || requestID == "" {
		return cmp.Or(err, refusal)
	}
	if _, err = cluster.FindRequest(command.Context(), requestID); errors.Is(err, client.ErrNotFound) {
		return refusal
	}
	return err
}

func fetchHistoryGuard(ctx context.Context, cluster *client.Client) (service.HistoryGuard, error) {
	text, err := cluster.GetClusterID(ctx)
	if err != nil {
		return service.HistoryGuard{}, err
	}
	actual, err := event.ParseClusterID(text)
	return service.HistoryGuard{GetClusterID: func() event.ClusterID { return actual }}, err
}
