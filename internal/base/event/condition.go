package event

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Fence names an epoch of a writer. The zero value is no fence.
type Fence = struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
}

// GetWriterEpoch returns the epoch that a writer's start in the batch with index has in this cluster, or 0 for index 0.
//
// A restored or forked cluster reuses indexes, and may lack its parent's last starts. Its epochs therefore have
// a base from its ID, so no epoch of a related cluster holds in it. They stay below 2^53, which JavaScript represents exactly.
func (id ClusterID) GetWriterEpoch(index Index) uint64 {
	if _, isRestored := id.GetRestoreOffset(); !isRestored || index == 0 {
		return uint64(index)
	}
	return 1<<51 + xxh3.Hash(id[:])>>13 + uint64(index)
}

// CursorMove changes the next offset of the cursor with Name. The zero value is no move.
type CursorMove = struct {
	Name     string
	From, To Offset
}

// Conditions must hold at an append's position in the log, besides the versions of its events.
// They are not part of the content, so a retry may state others.
type Conditions struct {
	// Fence must be the latest epoch of its writer.
	Fence Fence
	// Cursor must be at From. The commit that stores the append moves it to To.
	Cursor CursorMove
}

// EncodedConditions is empty for the zero Conditions, and otherwise:
//
//	writer name bytes | epoch uvarint | cursor name bytes | from uvarint | to uvarint
type EncodedConditions string

// ValidateWriterName applies the rules of request IDs.
func ValidateWriterName(name string) error { return ValidateRequestID("the writer name", name) }

func (c Conditions) validate() error {
	if c.Fence != (Fence{}) {
		if err := ValidateWriterName(c.Fence.Name); err != nil {
			return err
		} else if c.Fence.Epoch == 0 {
			return problem.Errorf(problem.InvalidRequest, "the epoch of writer %q is 0; use the one that starting the writer has returned", c.Fence.Name)
		}
	}
	if c.Cursor != (CursorMove{}) {
		return ValidateRequestID("the cursor name", c.Cursor.Name)
	}
	return nil
}

// Encode validates the conditions. Its errors are *problem.Error.
func (c Conditions) Encode() (EncodedConditions, error) {
	if err := c.validate(); err != nil || c == (Conditions{}) {
		return "", err
	}
	var encoder wire.Encoder
	encoder.PutString(c.Fence.Name)
	encoder.PutUvarint(c.Fence.Epoch)
	encoder.PutString(c.Cursor.Name)
	encoder.PutUvarint(uint64(c.Cursor.From))
	encoder.PutUvarint(uint64(c.Cursor.To))
	return EncodedConditions(encoder.Buffer), nil
}

// Decode returns valid conditions that share no memory with e, or a *problem.Error.
func (e EncodedConditions) Decode() (decoded Conditions, _ error) {
	if e == "" {
		return decoded, nil
	}
	decoder := wire.NewDecoder([]byte(e))
	decoded.Fence = Fence{Name: decoder.ReadString(), Epoch: decoder.ReadUvarint()}
	decoded.Cursor = CursorMove{Name: decoder.ReadString(), From: Offset(decoder.ReadUvarint()), To: Offset(decoder.ReadUvarint())}
	if err := decoder.Finish(); err != nil {
		return Conditions{}, problem.Convert(err, problem.InvalidRequest)
	}
	return decoded, decoded.validate()
}

// IsConditional reports whether a valid append has Conditions, or an event with a Version.
func (a *Append) IsConditional() bool { return a.Conditions != "" || a.HasVersions() }

// ParseConditions takes NAME:EPOCH and NAME:FROM:TO, each of which may be nil. Its errors are *problem.Error.
func ParseConditions(fence, cursor *string) (parsed Conditions, _ error) {
	if fence != nil {
		name, epoch, isValid := cutNumber(*fence)
		if parsed.Fence = (Fence{Name: name, Epoch: epoch}); !isValid {
			return parsed, problem.Errorf(problem.InvalidRequest, "fence is %.300q; use NAME:EPOCH", *fence)
		}
	}
	if cursor != nil {
		prefix, to, hasTo := cutNumber(*cursor)
		name, from, hasFrom := cutNumber(prefix)
		if parsed.Cursor = (CursorMove{Name: name, From: Offset(from), To: Offset(to)}); !hasTo || !hasFrom {
			return parsed, problem.Errorf(problem.InvalidRequest, "move_cursor is %.300q; use NAME:FROM:TO, with the cursor's current and new next_offset", *cursor)
		}
	}
	return parsed, parsed.validate()
}

// EncodeConditionTexts encodes the result of ParseConditions.
func EncodeConditionTexts(fence, cursor *string) (EncodedConditions, error) {
	parsed, err := ParseConditions(fence, cursor)
	if err != nil {
		return "", err
	}
	return parsed.Encode()
}

// cutNumber splits at the last colon, because a name may contain colons.
func cutNumber(text string) (prefix string, number uint64, isValid bool) {
	index := strings.LastIndexByte(text, ':')
	number, err := strconv.ParseUint(text[index+1:], 10, 63)
	return text[:max(index, 0)], number, index > 0 && err == nil
}
