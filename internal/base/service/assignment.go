package service

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// DirectoryID identifies one data directory of a voter. It is random, and a file-level copy gets another. Zero means none.
type DirectoryID uint64

func (id DirectoryID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText writes 16 hexadecimal digits.
func (id DirectoryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *DirectoryID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*id = DirectoryID(value)
	return err
}

// VoterAssignment names the owner of one of the cluster's voter slots.
type VoterAssignment = struct {
	// Generation rises with every change of the owner's directory or address.
	Generation uint32 `json:"generation"`
	// Version is the index of the batch with the slot's latest record, or 0. It orders changes of Name and Zone within a generation.
	Version event.Index `json:"version,omitempty"`
	Name    string      `json:"name"`
	// DirectoryID is zero below wire.FeatureLevel4, and where the assignment is known only from an incarnation.
	DirectoryID DirectoryID `json:"directory_id,omitempty"`
	// Address is the advertised text, so a new IP address of a host name is no change.
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
}

// GetEndpoint returns the name and address of the owner of slot.
func (s VoterAssignments) GetEndpoint(slot int) Endpoint {
	return Endpoint{Name: s[slot].Name, Address: s[slot].Address}
}

// EncodeVoterAssignment writes:
//
//	generation u32 | version uvarint | name bytes | directory ID u64 | address bytes | zone bytes
func EncodeVoterAssignment(encoder *wire.Encoder, a VoterAssignment) {
	encoder.PutUint32(a.Generation)
	encoder.PutUvarint(uint64(a.Version))
	encoder.PutString(a.Name)
	encoder.PutUint64(uint64(a.DirectoryID))
	encoder.PutString(a.Address)
	encoder.PutString(a.Zone)
}

// DecodeVoterAssignment reads what EncodeVoterAssignment wrote.
func DecodeVoterAssignment(decoder *wire.Decoder) VoterAssignment {
	return VoterAssignment{
		Generation: decoder.ReadUint32(), Version: event.Index(decoder.ReadUvarint()), Name: decoder.ReadString(),
		DirectoryID: DirectoryID(decoder.ReadUint64()), Address: decoder.ReadString(), Zone: decoder.ReadString(),
	}
}

// VoterAssignments is indexed by slot. A cluster's slot count never changes. Values are immutable.
type VoterAssignments []VoterAssignment

// Encode writes:
//
//	slot count uvarint | assignments
func (s VoterAssignments) Encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(len(s)))
	for _, assignment := range s {
		EncodeVoterAssignment(encoder, assignment)
	}
}

// DecodeVoterAssignments reads what VoterAssignments.Encode wrote.
func DecodeVoterAssignments(decoder *wire.Decoder) (assignments VoterAssignments) {
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		assignments = append(assignments, DecodeVoterAssignment(decoder))
	}
	return assignments
}

// Merge returns the assignment with the highest generation and version of each slot. In a tie stated wins.
// A statement with another slot count is ignored, unless s is empty.
func (s VoterAssignments) Merge(stated VoterAssignments) VoterAssignments {
	if len(s) == 0 {
		return stated
	}
	if len(stated) != len(s) {
		return s
	}
	merged := slices.Clone(s)
	for slot, assignment := range stated {
		if cmp.Or(cmp.Compare(assignment.Generation, s[slot].Generation), cmp.Compare(assignment.Version, s[slot].Version)) >= 0 {
			merged[slot] = assignment
		}
	}
	return merged
}

// FindSlot returns the slot whose owner has name, or -1.
func (s VoterAssignments) FindSlot(name string) int {
	return slices.IndexFunc(s, func(assignment VoterAssignment) bool { return assignment.Name == name })
}

// ListNames returns the owners' names in the order of their slots.
func (s VoterAssignments) ListNames() (names []string) {
	for _, assignment := range s {
		names = append(names, assignment.Name)
	}
	return names
}

// ListEndpoints returns the owners in the order of their slots.
func (s VoterAssignments) ListEndpoints() (endpoints []Endpoint) {
	for slot := range s {
		endpoints = append(endpoints, s.GetEndpoint(slot))
	}
	return endpoints
}
