package problem

import (
	"errors"
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Variant distinguishes errors with one Code that programs handle differently. Its values are part of the protocol.
type Variant uint8

// The variants. A receiver treats an unknown one as VariantNone.
const (
	VariantNone Variant = iota
	// VariantDefeatedCondition is from NewPermanent.
	VariantDefeatedCondition
	// VariantArchiveFailure is from NewArchiveFailure.
	VariantArchiveFailure
	// VariantBeforeStart is from NewTrimmed or NewTrimmedKey.
	VariantBeforeStart
	// VariantAbandonedBatch is the leader's refusal of a Kafka batch below its producer's fence.
	VariantAbandonedBatch
)

// findVariant returns the Error in err's chain if it has variant, and otherwise nil.
func findVariant(err error, variant Variant) *Error {
	if converted, ok := errors.AsType[*Error](err); ok && converted.Variant == variant {
		return converted
	}
	return nil
}

// NewPermanent returns the failure of a condition that a committed change has defeated for good. code is VersionConflict or Fenced.
func NewPermanent(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Variant: VariantDefeatedCondition, Detail: "the append can never be stored: " + fmt.Sprintf(format, arguments...)}
}

// IsPermanent reports whether the failure of one copy of an append proves that no other copy of it is or will be stored.
func (e *Error) IsPermanent() bool {
	return e.Code == RequestIDConflict || e.Variant == VariantDefeatedCondition
}

// IsDefeatedCondition reports whether err came from NewPermanent, also in another process.
func IsDefeatedCondition(err error) bool { return findVariant(err, VariantDefeatedCondition) != nil }

// version3ArchivePrefix begins the Detail of an archive failure. Wire version 3 has no Variant, and its clients match this text.
const version3ArchivePrefix = "this member cannot obtain the events from the archive ("

// NewArchiveFailure returns the Lagging error which states that the events are archived, and that reading them there failed with cause.
func NewArchiveFailure(cause string) error {
	return &Error{Code: Lagging, Variant: VariantArchiveFailure, Detail: version3ArchivePrefix + cause + "); retry, or use another member"}
}

// IsArchiveFailure reports whether err came from NewArchiveFailure, also in another process.
func IsArchiveFailure(err error) bool { return findVariant(err, VariantArchiveFailure) != nil }

// IsAbandonedBatch reports whether err has VariantAbandonedBatch.
func IsAbandonedBatch(err error) bool { return findVariant(err, VariantAbandonedBatch) != nil }

// InferVersion3Variant sets the Variant of an error that a member of wire version 3 may have sent.
func (e *Error) InferVersion3Variant() {
	if e.Code == Lagging && strings.HasPrefix(e.Detail, version3ArchivePrefix) {
		e.Variant = VariantArchiveFailure
	}
}

// NewTrimmed returns the error of a read before startOffset.
func NewTrimmed(startOffset uint64) error {
	return &Error{Code: Trimmed, Variant: VariantBeforeStart, StartOffset: startOffset,
		Detail: fmt.Sprintf("the log starts at offset %d, and a trim has removed the earlier events; read from that offset", startOffset)}
}

// NewTrimmedKey is NewTrimmed for a read of a versioned key's newest event.
func NewTrimmedKey(startOffset, version uint64) error {
	return &Error{Code: Trimmed, Variant: VariantBeforeStart, StartOffset: startOffset, KeyVersion: version,
		Detail: fmt.Sprintf("the log starts at offset %d, and a trim has removed the key's newest event, which had version %d", startOffset, version)}
}

// GetStartOffset returns the argument of the NewTrimmed that err came from, also in another process.
func GetStartOffset(err error) (startOffset uint64, isTrimmed bool) {
	if trimmed := findVariant(err, VariantBeforeStart); trimmed != nil {
		return trimmed.StartOffset, true
	}
	return 0, false
}

// GetTrimmedVersion returns the version of the NewTrimmedKey that err came from, also in another process, or 0.
func GetTrimmedVersion(err error) uint64 {
	if trimmed := findVariant(err, VariantBeforeStart); trimmed != nil {
		return trimmed.KeyVersion
	}
	return 0
}

// EncodeVariant writes:
//
//	variant u8 | with VariantBeforeStart: start offset uvarint | key version uvarint
func (e *Error) EncodeVariant(encoder *wire.Encoder) {
	encoder.PutUint8(uint8(e.Variant))
	if e.Variant == VariantBeforeStart {
		encoder.PutUvarint(e.StartOffset)
		encoder.PutUvarint(e.KeyVersion)
	}
}

// DecodeVariant reads what EncodeVariant wrote.
func (e *Error) DecodeVariant(decoder *wire.Decoder) {
	e.Variant = Variant(decoder.ReadUint8())
	if e.Variant == VariantBeforeStart {
		e.StartOffset, e.KeyVersion = decoder.ReadUvarint(), decoder.ReadUvarint()
	}
}
