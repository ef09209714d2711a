package logstate

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// From feature level 4 a snapshot can exceed a frame. The leader then keeps it, and replies to operationSnapshot with:
//
//	partedSnapshotMarker u8 | log position | byte count uvarint
const (
	// partedSnapshotMarker is no feature level, with which a snapshot starts.
	partedSnapshotMarker = 0
	// snapshotPartBytes delays the other replies on a connection only briefly.
	snapshotPartBytes = 1 << 20
	// snapshotIdleTimeout is how long the leader keeps a snapshot after the last request for a part.
	snapshotIdleTimeout = 10 * time.Second
)

// snapshotSource holds one snapshot at a time, which concurrent transfers share. It is safe for concurrent use.
type snapshotSource struct {
	mutex       sync.Mutex
	logPosition event.LogPosition
	snapshot    []byte
	// isDelivered means that a transfer has reached the end, so that the next one gets a new snapshot.
	isDelivered bool
	idleTimer   *time.Timer
}

// beginTransfer returns the reply to operationSnapshot.
func (s *snapshotSource) beginTransfer(machine *Machine) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot == nil || s.isDelivered {
		snapshot := machine.Encode()
		if machine.featureLevel < wire.FeatureLevel4 || len(snapshot) <= snapshotPartBytes {
			return snapshot
		}
		if s.idleTimer == nil {
			s.idleTimer = time.AfterFunc(snapshotIdleTimeout, s.discardSnapshot)
		}
		s.idleTimer.Reset(snapshotIdleTimeout)
		s.logPosition, s.snapshot, s.isDelivered = machine.logPosition, snapshot, false
	}
	reply := wire.Encoder{Buffer: []byte{partedSnapshotMarker}}
	s.logPosition.Encode(&reply)
	reply.PutUvarint(uint64(len(s.snapshot)))
	return reply.Buffer
}

func (s *snapshotSource) discardSnapshot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshot = nil
}

// servePart executes the rest of an operationSnapshotPart.
func (s *snapshotSource) servePart(request *wire.Decoder) ([]byte, error) {
	logPosition, byteOffset := event.DecodeLogPosition(request), request.ReadUvarint()
	if err := request.Finish(); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if logPosition != s.logPosition || byteOffset >= uint64(len(s.snapshot)) {
		return nil, problem.Errorf(problem.NotFound, "the leader has no byte %d of the snapshot at batch %d; request a new snapshot", byteOffset, logPosition.Index)
	}
	rest := s.snapshot[byteOffset:]
	s.isDelivered = s.isDelivered || len(rest) <= snapshotPartBytes
	s.idleTimer.Reset(snapshotIdleTimeout)
	return rest[:min(len(rest), snapshotPartBytes)], nil
}

// FetchSnapshot returns a recent copy of the leader's whole state. Each part may take service.DefaultTimeout.
func (c *Client) FetchSnapshot(ctx context.Context) (*Machine, error) {
	reply, err := c.callRead(ctx, operationSnapshot, "")
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply)
	if decoder.ReadUint8() != partedSnapshotMarker {
		return DecodeWithRuns(reply, leaderRuns{c.uplink})
	}
	logPosition, byteCount := event.DecodeLogPosition(decoder), decoder.ReadUvarint()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	var snapshot []byte
	for uint64(len(snapshot)) < byteCount {
		request := wire.Encoder{Buffer: []byte{operationSnapshotPart}}
		logPosition.Encode(&request)
		request.PutUvarint(uint64(len(snapshot)))
		part, err := c.uplink.CallState(ctx, request.Buffer)
		if err != nil {
			return nil, fmt.Errorf("fetch the snapshot from byte %d of %d: %w", len(snapshot), byteCount, err)
		}
		snapshot = append(snapshot, part...)
	}
	return DecodeWithRuns(snapshot, leaderRuns{c.uplink})
}
