package auth

import (
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Limits narrow what a token's scopes permit. An empty field is no limit.
type Limits struct {
	// Topics are the only ones whose events the token may append, read or look up.
	Topics []string `json:"topics,omitempty"`
	// RequestIDPrefix must start each request ID that the token appends or looks up.
	RequestIDPrefix string `json:"request_id_prefix,omitempty"`
	// CursorPrefix must start the name of each cursor, Kafka group and writer that the token uses.
	CursorPrefix string `json:"cursor_prefix,omitempty"`
	// RequiresRequestID refuses Kafka records without a request ID of their own.
	RequiresRequestID bool `json:"require_request_id,omitempty"`
}

// IsLimited reports whether any field is set.
func (l Limits) IsLimited() bool {
	return len(l.Topics) > 0 || l.RequestIDPrefix != "" || l.CursorPrefix != "" || l.RequiresRequestID
}

// encode writes:
//
//	topic count uvarint | topic... | request ID prefix | cursor prefix
func (l Limits) encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(len(l.Topics)))
	for _, topic := range l.Topics {
		encoder.PutString(topic)
	}
	encoder.PutString(l.RequestIDPrefix)
	encoder.PutString(l.CursorPrefix)
}

func decodeLimits(decoder *wire.Decoder, version ClaimsVersion) (decoded Limits) {
	decoded.RequiresRequestID = version == requestIDClaimsVersion
	for range decoder.ReadCount() {
		decoded.Topics = append(decoded.Topics, decoder.ReadString())
	}
	if decoded.RequestIDPrefix, decoded.CursorPrefix = decoder.ReadString(), decoder.ReadString(); !decoded.IsLimited() {
		decoder.Failf("claims of version %d have no limit", version)
	}
	return decoded
}

// The methods below check only the limits, so Authorize must precede them. They never block, and
// allocate only for an error, which is problem.Forbidden.

// GetTokenName returns the name that events record as their writer and cursors as their owner.
// It is empty for the nil Grant.
func (g *Grant) GetTokenName() string {
	if g == nil {
		return ""
	}
	return g.claims.Name
}

// HasTopicLimit reports whether the token may use only some topics.
func (g *Grant) HasTopicLimit() bool { return g != nil && len(g.claims.Topics) > 0 }

// PermitsTopic is AuthorizeTopic without the error, for filtering a list.
func (g *Grant) PermitsTopic(topic string) bool {
	return !g.HasTopicLimit() || slices.Contains(g.claims.Topics, topic)
}

// AuthorizeTopic checks the topic of an event or of a read. A token with a topic limit may use
// neither the whole log nor events without a topic.
func (g *Grant) AuthorizeTopic(topic string) error {
	switch {
	case g.PermitsTopic(topic):
		return nil
	case topic == "":
		return problem.Errorf(problem.Forbidden, "the token %q is limited to the topics %q, and the request has no topic; name one of them", g.claims.Name, g.claims.Topics)
	}
	return problem.Errorf(problem.Forbidden, "the token %q is limited to the topics %q, and may not use the topic %.300q", g.claims.Name, g.claims.Topics, topic)
}

// AuthorizeRequestID checks the request ID of an append or of a lookup. It permits the IDs that
// members generate for Kafka batches, which no client can give to an append.
func (g *Grant) AuthorizeRequestID(requestID string) error {
	if g == nil || strings.HasPrefix(requestID, g.claims.RequestIDPrefix) || strings.HasPrefix(requestID, event.KafkaIDPrefix) {
		return nil
	}
	return problem.Errorf(problem.Forbidden, "the token %q is limited to request IDs that start with %q, and may not use %.300q", g.claims.Name, g.claims.RequestIDPrefix, requestID)
}

// AuthorizeAppend checks the request ID and the topics of a valid append, and sets its Writer and Quota.
// Its After may be any request ID, so that an append can follow another application's.
func (g *Grant) AuthorizeAppend(request *event.Append) error {
	if _, isEpoch := event.ParseKafkaEpoch(request.After); isEpoch {
		return problem.Errorf(problem.InvalidRequest, "after is %.300q, which names the epoch of a Kafka producer; name an append", request.After)
	}
	if request.Writer, request.Quota = g.GetTokenName(), g.GetQuota(); g.HasTopicLimit() {
		for topic := range request.IterateTopics {
			if err := g.AuthorizeTopic(topic); err != nil {
				return err
			}
		}
	}
	if g != nil && g.claims.RequiresRequestID && strings.HasPrefix(request.RequestID, event.KafkaIDPrefix) {
		return problem.Errorf(problem.Forbidden, "the token %q requires request IDs; set the header quorlog-request-id on every record", g.claims.Name)
	}
	if request.Conditions != "" {
		if err := g.authorizeConditions(request.Conditions); err != nil {
			return err
		}
	}
	return g.AuthorizeRequestID(request.RequestID)
}

// authorizeConditions leaves the owner of a cursor to the leader, which knows it at the append's position in the log.
func (g *Grant) authorizeConditions(encoded event.EncodedConditions) error {
	conditions, err := encoded.Decode()
	if err == nil && conditions.Fence.Name != "" {
		err = g.AuthorizeCursorName(conditions.Fence.Name)
	}
	switch {
	case err != nil || conditions.Cursor.Name == "":
		return err
	case !g.HasScope(ScopeRead):
		return problem.Errorf(problem.Forbidden, "moving a cursor needs the scope %s, and the token %q has %v; create another with `quorlog token create`", ScopeRead, g.claims.Name, g.claims.Scopes)
	}
	return g.AuthorizeCursorName(conditions.Cursor.Name)
}

// GetCursorPrefix returns the prefix of the names for which PermitsCursorName is true.
func (g *Grant) GetCursorPrefix() string {
	if g == nil {
		return ""
	}
	return g.claims.CursorPrefix
}

// PermitsCursorName is AuthorizeCursorName without the error, for filtering a list.
func (g *Grant) PermitsCursorName(name string) bool {
	return g == nil || strings.HasPrefix(name, g.claims.CursorPrefix)
}

// AuthorizeCursorName checks the name of a cursor, a Kafka group or a writer.
func (g *Grant) AuthorizeCursorName(name string) error {
	if g.PermitsCursorName(name) {
		return nil
	}
	return problem.Errorf(problem.Forbidden, "the token %q is limited to cursors and groups whose names start with %q, and may not use %.300q", g.claims.Name, g.claims.CursorPrefix, name)
}

// AuthorizeCursorOwner checks a change of the cursor with name. owner is empty if the cursor has none.
func (g *Grant) AuthorizeCursorOwner(name, owner string) error {
	if owner == "" || g.IsAdmin() || owner == g.claims.Name {
		return nil
	}
	return problem.Errorf(problem.Forbidden, "cursor %q belongs to the token name %q, and this token is %q; use another cursor, or have an admin run `quorlog cursors set-owner`",
		name, owner, g.claims.Name)
}

// IsAdmin reports whether the token has ScopeAdmin. It is true for the nil Grant.
func (g *Grant) IsAdmin() bool { return g == nil || slices.Contains(g.claims.Scopes, ScopeAdmin) }
