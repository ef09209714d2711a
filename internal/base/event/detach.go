package event

import (
	"slices"
	"strings"
)

// maxDetachedBytes is the size of the largest socket read. A larger payload fills most of its allocation.
const maxDetachedBytes = 256 << 10

// Detach copies the fields that may alias a socket read. Queues count only the append's own bytes, so one
// that waits longer than the others of its read would keep them in memory without a charge.
func (a *Append) Detach() (isDetached bool) {
	if isDetached = len(a.Payload) < maxDetachedBytes; isDetached {
		a.Payload, a.Frame, a.Conditions = slices.Clone(a.Payload), nil, EncodedConditions(strings.Clone(string(a.Conditions)))
		a.RequestID, a.After, a.Writer = strings.Clone(a.RequestID), strings.Clone(a.After), strings.Clone(a.Writer)
	}
	return isDetached
}
