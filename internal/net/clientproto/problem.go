package clientproto

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// encodeProblem writes:
//
//	code bytes | detail bytes | from wire version 4, unless both are zero: retry delay ms uvarint | variant
func encodeProblem(encoder *wire.Encoder, failure problem.Error, version wire.Version) {
	if failure.Code == problem.QuotaExceeded && version < wire.Version4 {
		failure.Code = problem.Overloaded // Such a client would not retry after an unknown code, and its Producer would fail.
	}
	failure.Encode(encoder)
	if delay := max(failure.RetryDelay.Milliseconds(), 0); version >= wire.Version4 && (delay > 0 || failure.Variant != problem.VariantNone) {
		encoder.PutUvarint(uint64(delay))
		failure.EncodeVariant(encoder)
	}
}

func decodeProblem(decoder *wire.Decoder) *problem.Error {
	failure := problem.Decode(decoder)
	if decoder.Len() == 0 {
		failure.InferVersion3Variant()
		return failure
	}
	failure.RetryDelay = time.Duration(min(decoder.ReadUvarint(), uint64(service.MaxTimeout.Milliseconds()))) * time.Millisecond
	failure.DecodeVariant(decoder)
	return failure
}
