package event

import (
	"strings"
	"unicode/utf8"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// AuditAction is the kind of an audited change.
type AuditAction string

// The actions. They are part of the log's format.
const (
	AuditTokenCreate        AuditAction = "token.create"
	AuditTokenRevoke        AuditAction = "token.revoke"
	AuditSettingSet         AuditAction = "setting.set"
	AuditTopicCreate        AuditAction = "topic.create"
	AuditTopicDelete        AuditAction = "topic.delete"
	AuditTopicAddPartitions AuditAction = "topic.add-partitions"
	AuditCursorSet          AuditAction = "cursor.set"
	AuditCursorDelete       AuditAction = "cursor.delete"
	AuditWriterStart        AuditAction = "writer.start"
	AuditWriterDelete       AuditAction = "writer.delete"
	AuditVoterAssign        AuditAction = "voter.assign"
	AuditVoterAttest        AuditAction = "voter.attest"
	AuditLeaderTransfer     AuditAction = "leader.transfer"
	AuditLogTrim            AuditAction = "log.trim"
	AuditClusterFork        AuditAction = "cluster.fork"
	AuditClusterRestore     AuditAction = "cluster.restore"
	AuditClusterResume      AuditAction = "cluster.resume"
)

// The limits on the texts of an AuditNote. Target has the first, and Detail the second.
const (
	MaxAuditNameBytes   = 255
	MaxAuditDetailBytes = 1024
)

// Actor is who made a change. Only members state it, from a token that they have verified.
type Actor struct {
	// TokenName and TokenID are empty in a cluster without credentials, and for a change that no client ordered.
	TokenName string `json:"token_name,omitempty"`
	TokenID   string `json:"token_id,omitempty"`
	// IsAdmin means that the token has the admin scope, or is that of the signing key's holder.
	IsAdmin bool `json:"admin,omitempty"`
	// Member received the request.
	Member string `json:"member,omitempty"`
}

// AuditNote describes the StateWrite that carries it. It enters the audit trail if that write takes effect.
type AuditNote struct {
	Actor
	Action AuditAction `json:"action"`
	// Target names what has changed.
	Target string `json:"target"`
	Detail string `json:"detail,omitempty"`
}

func (n *AuditNote) listTexts() [6]*string {
	return [...]*string{(*string)(&n.Action), &n.TokenName, &n.TokenID, &n.Member, &n.Target, &n.Detail}
}

func (n *AuditNote) getLimit(text *string) int {
	if text == &n.Detail {
		return MaxAuditDetailBytes
	}
	return MaxAuditNameBytes
}

// Size returns an upper bound on the length of the encoded note.
func (n *AuditNote) Size() int {
	byteCount := 1
	for _, text := range n.listTexts() {
		byteCount += len(*text) + 2
	}
	return byteCount
}

// Encode replaces each run of invalid UTF-8 with "?", shortens a text above its limit, and writes:
//
//	is admin bool | action bytes | token name bytes | token ID bytes | member bytes | target bytes | detail bytes
func (n *AuditNote) Encode(encoder *wire.Encoder) {
	const ellipsis = "…"
	encoder.PutBool(n.IsAdmin)
	for _, text := range n.listTexts() {
		valid := strings.ToValidUTF8(*text, "?")
		if limit := n.getLimit(text); len(valid) > limit {
			valid = strings.ToValidUTF8(valid[:limit-len(ellipsis)], "") + ellipsis
		}
		encoder.PutString(valid)
	}
}

// DecodeAuditNote reads what AuditNote.Encode wrote.
func DecodeAuditNote(decoder *wire.Decoder) *AuditNote {
	note := &AuditNote{Actor: Actor{IsAdmin: decoder.ReadBool()}}
	for _, text := range note.listTexts() {
		if *text = decoder.ReadString(); len(*text) > note.getLimit(text) || !utf8.ValidString(*text) {
			decoder.Failf("a text of an audit note has %d bytes, expected valid UTF-8 of at most %d", len(*text), note.getLimit(text))
		}
	}
	return note
}
