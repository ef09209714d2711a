package transport

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// ErrClusterMismatch reports contact between two different histories.
var ErrClusterMismatch = errors.New("cluster ID mismatch")

// Identity is what a process states in its handshakes. It is safe for concurrent use.
type Identity struct {
	// Name is the member's name, or empty for a client. It is immutable.
	Name string
	// Versions, unless zero, replaces wire.SupportedVersions, so that a test can act as another release. It is immutable.
	Versions wire.VersionRange
	// ObserveMemberConn, unless nil, gets each connection with another member after its handshake. It must not block, and is immutable.
	ObserveMemberConn func(*Conn)
	// HasPendingAppends, unless nil, reports whether clients wait for this member's answers to appends. Only
	// then does a lack of CPU time slow down the handshakes of other clients. It is set before Serve.
	HasPendingAppends func() bool
	Security
	clusterID    atomic.Pointer[event.ClusterID]
	featureLevel atomic.Uint32
	peerVersions peerVersionTable
}

// ClusterID returns the adopted cluster ID, or zero.
func (i *Identity) ClusterID() event.ClusterID {
	if id := i.clusterID.Load(); id != nil {
		return *id
	}
	return event.ClusterID{}
}

// AdoptClusterID fixes the cluster ID for the life of the process if it is unknown, and is
// CheckClusterID otherwise.
func (i *Identity) AdoptClusterID(id event.ClusterID) error {
	if !id.IsZero() && i.clusterID.Load() == nil {
		i.clusterID.CompareAndSwap(nil, new(id))
	}
	return i.CheckClusterID(id)
}

// CheckClusterID returns ErrClusterMismatch if id and the adopted ID are both known and differ.
func (i *Identity) CheckClusterID(id event.ClusterID) error {
	if own := i.ClusterID(); !own.IsZero() && !id.IsZero() && own != id {
		return fmt.Errorf("%w: the peer belongs to cluster %s, expected %s", ErrClusterMismatch, id, own)
	}
	return nil
}
