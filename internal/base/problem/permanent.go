package problem

import (
	"errors"
	"strings"
)

// permanentPrefix begins a Detail. Members and clients match it, so it is part of the protocol.
const permanentPrefix = "the append can never be stored: "

// NewPermanent returns the failure of a condition that a committed change has defeated for good. code is VersionConflict or Fenced.
func NewPermanent(code Code, format string, arguments ...any) error {
	return Errorf(code, permanentPrefix+format, arguments...)
}

// IsPermanent reports whether the failure of one copy of an append proves that no other copy of it is or will be stored.
func (e *Error) IsPermanent() bool {
	return e.Code == RequestIDConflict || (e.Code == VersionConflict || e.Code == Fenced) && strings.HasPrefix(e.Detail, permanentPrefix)
}

// IsDefeatedCondition reports whether err came from NewPermanent, also in another process.
func IsDefeatedCondition(err error) bool {
	converted, ok := errors.AsType[*Error](err)
	return ok && converted.Code != RequestIDConflict && converted.IsPermanent()
}
