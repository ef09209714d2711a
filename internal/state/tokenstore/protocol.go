// Package tokenstore keeps the list of tokens in the replicated state, and brings revocations to
// every member. The store holds only claims, so no copy of the log reveals a token.
package tokenstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// transport.ChannelTokens carries one request to a voter. Its handshake has the version.
//
//	request               replies
//	kindFetch             at most one kindUnconfirmedIDs: revoked token ID 8 bytes..., and then kindConfirmedList:
//	                      batch index uvarint | revoked token IDs bytes | other listed token IDs bytes
//	kindPut record        kindRecords, empty
//	kindList [1 u8]       kindRecords record..., with creation indexes only if the request has that byte, which v0.3.0 ignores
//	kindFindStored ID     kindRecords record..., committed or not. Between voters.
//	kindCheckArchived ID  kindRecords, empty, if the cluster has no archive or that has the token's record. From wire version 5.
//
// Any request may be answered with kindProblem.
const (
	kindFetch transport.Kind = iota + 1
	kindPut
	kindList
	kindUnconfirmedIDs
	_ // Unused since wire version 2.
	kindRecords
	kindProblem
	kindConfirmedList
	kindFindStored
	kindCheckArchived
)

// Record is what the cluster stores about a token:
//
//	claims version u8 | flags u8 | [creation index uvarint] | claims
//
// Only a revocation at feature level 4 stores the creation index, because the entry of an unrevoked
// token is written once, and has it as its version.
type Record struct {
	auth.Claims
	IsRevoked bool `json:"revoked"`
	// CreationIndex orders the tokens of a name. It is the batch that listed the token, or if that is unknown, the one
	// that revoked it. It is 0 in the list from a voter of v0.3.0.
	CreationIndex event.Index `json:"creation_index,omitempty"`
}

// The flags of a Record.
const (
	flagRevoked uint8 = 1 << iota
	flagCreationIndex
)

func (r Record) encode() []byte {
	var flags uint8
	if r.IsRevoked {
		flags |= flagRevoked
	}
	if r.CreationIndex != 0 {
		flags |= flagCreationIndex
	}
	encoder := wire.Encoder{Buffer: []byte{byte(r.GetVersion()), flags}}
	if r.CreationIndex != 0 {
		encoder.PutUvarint(uint64(r.CreationIndex))
	}
	r.Encode(&encoder)
	return encoder.Buffer
}

func decodeRecords(payload []byte) ([]Record, error) {
	decoder, records := wire.NewDecoder(payload), []Record{}
	for decoder.Len() > 0 {
		version, flags := auth.ClaimsVersion(decoder.ReadUint8()), decoder.ReadUint8()
		if flags > flagRevoked|flagCreationIndex {
			decoder.Failf("a token record has the flags %#x", flags)
		}
		record := Record{IsRevoked: flags&flagRevoked != 0}
		if flags&flagCreationIndex != 0 {
			record.CreationIndex = event.Index(decoder.ReadUvarint())
		}
		record.Claims = auth.DecodeClaims(decoder, version)
		records = append(records, record)
	}
	return records, decoder.Finish()
}

// decodeEntry always sets CreationIndex.
func decodeEntry(entry service.StateEntry) (Record, error) {
	record, err := decodeRecord(entry.Value)
	record.CreationIndex = cmp.Or(record.CreationIndex, entry.Version)
	return record, err
}

func decodeRecord(payload []byte) (Record, error) {
	records, err := decodeRecords(payload)
	if err != nil || len(records) != 1 {
		return Record{}, fmt.Errorf("%w: expected one token record", wire.ErrMalformed)
	}
	return records[0], nil
}

func encodeIDs(ids []auth.TokenID) (payload []byte) {
	for _, id := range ids {
		payload = append(payload, id[:]...)
	}
	return payload
}

func decodeIDs(payload []byte) (ids []auth.TokenID, err error) {
	for encoded := range slices.Chunk(payload, len(auth.TokenID{})) {
		if len(encoded) != len(auth.TokenID{}) {
			return nil, fmt.Errorf("%w: a list of token IDs has %d bytes", wire.ErrMalformed, len(payload))
		}
		ids = append(ids, auth.TokenID(encoded))
	}
	return ids, nil
}

func (u listUpdate) encode() []byte {
	var encoder wire.Encoder
	encoder.PutUvarint(uint64(u.index))
	encoder.PutBytes(encodeIDs(u.revokedIDs))
	encoder.PutBytes(encodeIDs(u.listedIDs))
	return encoder.Buffer
}

// decodeList reads any reply to kindFetch.
func decodeList(reply transport.Frame) (update listUpdate, err error) {
	if reply.Kind == kindUnconfirmedIDs {
		update.revokedIDs, err = decodeIDs(reply.Payload)
		return update, err
	}
	decoder := wire.NewDecoder(reply.Payload)
	update.index = event.Index(decoder.ReadUvarint())
	var revokedError, listedError error
	update.revokedIDs, revokedError = decodeIDs(decoder.ReadBytes())
	update.listedIDs, listedError = decodeIDs(decoder.ReadBytes())
	return update, cmp.Or(decoder.Finish(), revokedError, listedError)
}

// sendRequest returns a connection that is open until ctx ends.
func sendRequest(ctx context.Context, dialer transport.Dialer, address string, kind transport.Kind, payload []byte) (*transport.Conn, error) {
	conn, err := openConn(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	return conn, conn.Send(kind, payload)
}

// openConn returns a connection that is open until ctx ends.
func openConn(ctx context.Context, dialer transport.Dialer, address string) (*transport.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := dialer.Dial(dialContext, address, transport.ChannelTokens)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Abort)
	return conn, nil
}

func receiveReply(conn *transport.Conn) (transport.Frame, error) {
	frame, err := conn.Receive()
	if err == nil && frame.Kind == kindProblem {
		err = problem.Decode(wire.NewDecoder(frame.Payload))
	}
	return frame, err
}
