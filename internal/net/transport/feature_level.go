package transport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// PeerVersions names the members whose release differs from this one's. Each list is sorted.
type PeerVersions struct {
	// Older members are connected with an earlier wire version.
	Older []string
	// TooOld members recently failed a handshake, because they do not support the feature level.
	TooOld []string
	// TooNew members recently required a wire version that this binary lacks.
	TooNew []string
}

// peerVersionTable tracks the members whose release differs from this one's.
type peerVersionTable struct {
	mutex      sync.Mutex
	olderConns map[*Conn]struct{}
	mismatches map[string]versionMismatch
}

type versionMismatch struct {
	isPeerNewer bool
	expiresAt   time.Time
}

// FeatureLevel returns the highest committed level that this process has learned, and 1 before
// it has learned any. It is one atomic load.
func (i *Identity) FeatureLevel() wire.FeatureLevel {
	return max(wire.FeatureLevel(i.featureLevel.Load()), wire.FeatureLevel1)
}

// RaiseFeatureLevel records a committed level, and ends the connections to members that are too
// old for it. A lower level has no effect.
func (i *Identity) RaiseFeatureLevel(level wire.FeatureLevel) {
	if level <= i.FeatureLevel() {
		return
	}
	table := &i.peerVersions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	i.featureLevel.Store(uint32(max(level, i.FeatureLevel())))
	for conn := range table.olderConns {
		if conn.version < level.GetMinVersion() {
			go conn.Abort()
		}
	}
}

// requiresFeatureLevel is false for the channels that clients use. A member that is too old thus
// still reports its status, and still learns of revoked tokens.
func (c Channel) requiresFeatureLevel() bool { return c != ChannelClient && c != ChannelTokens }

func (i *Identity) getVersions(channel Channel) wire.VersionRange {
	versions := cmp.Or(i.Versions, wire.SupportedVersions)
	if channel.requiresFeatureLevel() {
		versions.Min = max(versions.Min, i.FeatureLevel().GetMinVersion())
	}
	return versions
}

// negotiateVersion sets the version of conn, whose peer is identified and supports peerVersions.
func (i *Identity) negotiateVersion(conn *Conn, peerVersions wire.VersionRange) error {
	table, channel := &i.peerVersions, conn.peer.Channel
	isMember := conn.peer.Name != "" && channel.requiresFeatureLevel()
	if isMember {
		// The mutex keeps RaiseFeatureLevel from missing a connection of the previous level.
		table.mutex.Lock()
		defer table.mutex.Unlock()
	}
	ownVersions := i.getVersions(channel)
	version, exists := ownVersions.NegotiateVersion(peerVersions)
	conn.version = version
	if isMember {
		table.recordHandshake(conn, exists, ownVersions, peerVersions)
	}
	if !exists {
		return &versionMismatchError{own: ownVersions, peer: peerVersions}
	}
	return nil
}

func (t *peerVersionTable) recordHandshake(conn *Conn, isCompatible bool, own, peer wire.VersionRange) {
	if t.mismatches == nil {
		t.olderConns, t.mismatches = map[*Conn]struct{}{}, map[string]versionMismatch{}
	}
	delete(t.mismatches, conn.peer.Name)
	if !isCompatible {
		if t.removeExpiredMismatches(); len(t.mismatches) < maxMismatchCount {
			t.mismatches[conn.peer.Name] = versionMismatch{isPeerNewer: peer.Max > own.Max, expiresAt: time.Now().Add(mismatchRetention)}
		}
	} else if conn.version < own.Max {
		t.olderConns[conn] = struct{}{}
		context.AfterFunc(conn.ctx, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.olderConns, conn)
		})
	}
}

func (t *peerVersionTable) removeExpiredMismatches() {
	now := time.Now()
	maps.DeleteFunc(t.mismatches, func(_ string, mismatch versionMismatch) bool { return now.After(mismatch.expiresAt) })
}

// GetPeerVersions reports on the members that this process has had a handshake with.
func (i *Identity) GetPeerVersions() (peers PeerVersions) {
	table := &i.peerVersions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for conn := range table.olderConns {
		peers.Older = append(peers.Older, conn.peer.Name)
	}
	peers.Older = slices.Compact(slices.Sorted(slices.Values(peers.Older)))
	table.removeExpiredMismatches()
	for _, name := range slices.Sorted(maps.Keys(table.mismatches)) {
		if table.mismatches[name].isPeerNewer {
			peers.TooNew = append(peers.TooNew, name)
		} else {
			peers.TooOld = append(peers.TooOld, name)
		}
	}
	return peers
}

// findRejection returns the reason to send in place of a hello, or nil. The releases before wire.OldestVersion
// cannot derive their upgrade step from a hello, but they report a rejection.
func findRejection(handshakeError error) *problem.Error {
	if mismatch, isMismatch := errors.AsType[*versionMismatchError](handshakeError); isMismatch && mismatch.peer.Max < wire.OldestVersion {
		handshakeError = problem.Errorf(problem.Forbidden, "this program's release of quorlog is too old for the cluster: it has %s, and the cluster requires %s; "+
			"upgrade a client to v0.3.0 or later; %s", mismatch.peer, mismatch.own, retiredMemberRemedy)
	}
	rejection, _ := errors.AsType[*problem.Error](handshakeError)
	return rejection
}
