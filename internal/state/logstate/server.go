package logstate

import (
	"context"
	"strings"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// The calls from a Client to the Server. The uplink's handshake has the version.
//
//	request                                 reply
//	operationWrite u8 | control record      version uvarint
//	operationGet u8 | key bytes             entries (0 or 1)
//	operationList u8 | prefix bytes         entries
//	operationSnapshot u8 | empty bytes      snapshot, or see partedSnapshotMarker
//	operationListChanges u8 | prefix bytes | after index uvarint | max age ns uvarint
//	                                        index uvarint | entries
//	operationListSmall u8 | prefix bytes    entries, or problem.TooLarge above budget.SmallList
//	operationListMedium u8 | prefix bytes   the same for budget.MediumList (wire version 4)
//	operationGetWhole u8 | key bytes        entries (0 or 1) (feature level 4)
//	operationSnapshotPart u8 | log position | byte offset uvarint
//	                                        up to snapshotPartBytes of that snapshot (feature level 4)
//	operationFindPartitionEnds u8 | topic bytes...
//	                                        log end uvarint | log start uvarint | topic ends... (wire version 4)
//	                                        | has stated starts bool... (feature level 5)
//	operationReserve u8 | key bytes | nonce u64 | duration ns uvarint
//	                                        empty (feature level 4)
//	operationGetKeyVersion u8 | topic bytes | key bytes
//	                                        version uvarint | offset uvarint, or empty unless the topic is versioned (feature level 4)
//	operationReadRun u8 | keyversion.Run | byte offset uvarint
//	                                        the result of Run.ReadChunk (feature level 4)
const (
	operationWrite uint8 = iota + 1
	operationGet
	operationList
	operationSnapshot
	operationListChanges
	operationListSmall
	operationGetWhole
	operationSnapshotPart
	operationFindPartitionEnds
	operationListMedium
	operationReserve
	operationGetKeyVersion
	operationReadRun
)

// listOperations has the operation for each budget.ListClass.MaxListBytes.
var listOperations = map[int]uint8{budget.SmallList.MaxListBytes: operationListSmall, budget.MediumList.MaxListBytes: operationListMedium}

// Caller executes encoded calls on the leader.
type Caller interface {
	// CallState may execute request several times, also after it has returned.
	CallState(ctx context.Context, request []byte) (reply []byte, err error)
}

// Server is a voter's Caller. It fails with problem.NotLeader while the voter does not lead.
type Server struct {
	Replica   *Replica
	Confirmer service.CommitConfirmer
	// Submit queues a record for the log.
	Submit func(event.ControlRecord) error
}

// CallState implements Caller.
func (s Server) CallState(ctx context.Context, request []byte) ([]byte, error) {
	switch decoder := wire.NewDecoder(request); decoder.ReadUint8() {
	case operationSnapshotPart:
		return s.Replica.snapshotSource.servePart(decoder)
	case operationReadRun:
		return s.Replica.serveRunChunk(ctx, decoder)
	case operationGetKeyVersion:
		return s.serveKeyVersion(ctx, decoder)
	case operationReserve:
		return s.serveReservation(ctx, decoder)
	case operationFindPartitionEnds:
		return s.servePartitionEnds(ctx, decoder)
	case operationListChanges:
		query := decodeChangeQuery(decoder)
		if err := decoder.Finish(); err != nil {
			return nil, problem.Convert(err, problem.InvalidRequest)
		}
		return s.serveChanges(ctx, query)
	}
	operation, record, err := decodeCall(request)
	switch {
	case err != nil:
		return nil, problem.Convert(err, problem.InvalidRequest)
	case operation == operationWrite:
		return s.serveWrite(ctx, record)
	}
	return s.serveRead(ctx, operation, record.Key)
}

// decodeCall sets only record.Key for a read.
func decodeCall(request []byte) (operation uint8, record event.ControlRecord, err error) {
	decoder := wire.NewDecoder(request)
	switch operation = decoder.ReadUint8(); operation {
	case operationWrite:
		record = event.DecodeControlRecord(decoder)
	case operationGet, operationGetWhole, operationList, operationListSmall, operationListMedium, operationSnapshot:
		record.Key = decoder.ReadString()
	default:
		decoder.Failf("unknown state operation %d", operation)
	}
	return operation, record, decoder.Finish()
}

func (s Server) serveWrite(ctx context.Context, record event.ControlRecord) ([]byte, error) {
	if err := validateWrite(record.StateWrite); err != nil {
		return nil, err
	}
	// A voter of v0.1.0 would ignore the record, and its state would differ.
	level, _ := s.Replica.GetFeatureLevel()
	if level < wire.FeatureLevel2 && strings.HasPrefix(record.Key, TopicPrefix) {
		return nil, event.ErrTopicsUnsupported
	}
	// A voter of v0.3.0 would charge the attachment to another quota.
	if _, attachment := detachFromKey(record.Key, record.Value); attachment != nil && level < wire.FeatureLevel4 {
		return nil, problem.Errorf(problem.Lagging, "the attachment of %q needs feature level 4, and the leader's state has level %d; retry later", record.Key, level)
	}
	if err := s.Replica.reservations.beginWrite(ctx, &record); err != nil {
		return nil, err
	}
	defer s.Replica.reservations.endWrite(&record)
	if err := s.Submit(record); err != nil {
		return nil, err
	}
	var version event.Index
	var refusal error
	err := s.Replica.WaitUntil(ctx, func(machine *Machine) bool {
		if !machine.IsDecided(record.Ticket) {
			return false
		}
		version, refusal = machine.GetResult(record)
		return true
	})
	if err != nil {
		return nil, problem.Errorf(problem.NoQuorum, "the leader did not commit the write in time")
	}
	var reply wire.Encoder
	reply.PutUvarint(uint64(version))
	return reply.Buffer, refusal
}

func (s Server) serveRead(ctx context.Context, operation uint8, key string) ([]byte, error) {
	commit, err := s.Confirmer.ConfirmCommit(ctx)
	if err != nil {
		return nil, err
	}
	isTooLarge, maxBytes := false, 0
	for limit, listOperation := range listOperations {
		if operation == listOperation {
			maxBytes = limit
		}
	}
	reply, err := s.encodeAtCommit(ctx, commit, func(machine *Machine) []byte {
		if operation == operationSnapshot {
			return s.Replica.snapshotSource.beginTransfer(machine)
		}
		if isTooLarge = maxBytes > 0 && !isListWithin(machine, key, maxBytes); isTooLarge {
			return []byte{}
		}
		return encodeReadReply(machine, operation, key)
	})
	if isTooLarge {
		return nil, problem.Errorf(problem.TooLarge, "the entries with the prefix %.100q exceed %d bytes", key, maxBytes)
	}
	return reply, err
}

func isListWithin(machine *Machine, prefix string, maxBytes int) bool {
	byteCount := 0
	for entry := range machine.iterateEntries(prefix) {
		if byteCount += len(entry.Key) + len(getReadValue(entry.Key, entry.Value)); byteCount > maxBytes {
			return false
		}
	}
	return true
}

// encodeAtCommit calls encode once the replica covers commit.
func (s Server) encodeAtCommit(ctx context.Context, commit event.LogPosition, encode func(*Machine) []byte) ([]byte, error) {
	var reply []byte
	err := s.Replica.WaitUntil(ctx, func(machine *Machine) bool {
		// A checkpoint beyond the end of the log has not been compared with the checksum chain yet.
		if logPosition := machine.LogPosition(); logPosition == commit || logPosition.Index > commit.Index && logPosition.Index <= s.Replica.config.Log.LogPosition().Index {
			reply = encode(machine)
		}
		return reply != nil
	})
	if err != nil {
		return nil, problem.Errorf(problem.Lagging, "the leader's replicated state has not reached batch %d yet; retry later", commit.Index)
	}
	return reply, nil
}

func encodeReadReply(machine *Machine, operation uint8, key string) []byte {
	var entries []service.StateEntry
	if operation == operationList || operation == operationListSmall || operation == operationListMedium {
		entries = machine.List(key)
	} else if entry, exists := machine.Get(key); exists {
		entries = append(entries, entry)
	}
	if operation != operationGetWhole {
		for i, entry := range entries {
			entries[i].Value = getReadValue(entry.Key, entry.Value)
		}
	}
	var reply wire.Encoder
	encodeEntries(&reply, entries)
	return reply.Buffer
}
