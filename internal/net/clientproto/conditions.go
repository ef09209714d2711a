package clientproto

import (
	"encoding/binary"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// conditionsMarker is in the position of a chain ID, and invalid as one. A member of wire version 3 therefore refuses the append.
const conditionsMarker = 0

func encodeConditions(encoder *wire.Encoder, conditions event.EncodedConditions) {
	if conditions != "" {
		encoder.PutUint64(conditionsMarker)
		encoder.PutString(string(conditions))
	}
}

func decodeConditions(decoder *wire.Decoder) event.EncodedConditions {
	if remaining := decoder.GetRemaining(); len(remaining) < 8 || binary.LittleEndian.Uint64(remaining) != conditionsMarker {
		return ""
	}
	decoder.ReadUint64()
	conditions := event.EncodedConditions(decoder.ReadString())
	if _, err := conditions.Decode(); err != nil || conditions == "" {
		decoder.Failf("the append's conditions are empty or invalid: %v", err)
	}
	return conditions
}

// CheckVersionSupport refuses a request if the member's version is too old to decode it.
func (r *Request) CheckVersionSupport(version wire.Version) error {
	if version >= wire.Version4 {
		return nil
	}
	if r.Kind == KindAppend && r.Append.IsConditional() || r.Read.IsLast || r.Topic != nil && r.Topic.IsVersioned || r.Kind >= KindStartWriter && r.Kind <= KindListWriters {
		return problem.Errorf(problem.InvalidRequest, "conditions, writers, versioned topics and reads of a key's last event need wire version %d, and the member has %d; "+
			"upgrade the members that `quorlog status` names", wire.Version4, version)
	}
	switch r.Kind {
	case KindAssignVoter, KindListSettings, KindSetSetting, KindTrim:
		return problem.Errorf(problem.InvalidRequest, "assignments of voters, settings and trims need wire version %d, and the member has %d; "+
			"upgrade the members that `quorlog status` names", wire.Version4, version)
	}
	return nil
}
