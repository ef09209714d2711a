package logstate

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// From feature level 4, the value of a cursor or of a Kafka group may have an attachment, which changes atomically with it:
//
//	attachmentMarker u8 | value bytes | attachment
//
// Attachments have quotas of their own, so they never take the space that existing values need.

// attachmentMarker is no version of a value's format.
const attachmentMarker = 0xA7

// attachmentQuota limits the attachments of one namespace.
type attachmentQuota struct {
	// maxBytes bounds each attachment, and maxTotalBytes the sum of what they have beyond freeBytes.
	// A small one can therefore always be written.
	maxBytes, freeBytes, maxTotalBytes int
}

var attachmentQuotas = map[string]attachmentQuota{
	CursorPrefix:     {maxBytes: MaxCursorAttachmentBytes, freeBytes: 64, maxTotalBytes: 4 << 20},
	KafkaGroupPrefix: {maxBytes: MaxGroupAttachmentBytes, freeBytes: 1 << 10, maxTotalBytes: 16 << 20},
}

// Attach returns value alone if attachment is empty.
func Attach(value, attachment []byte) []byte {
	if len(attachment) == 0 {
		return value
	}
	encoder := wire.Encoder{Buffer: []byte{attachmentMarker}}
	encoder.PutBytes(value)
	encoder.PutRaw(attachment)
	return encoder.Buffer
}

// Detach reverses Attach. The results alias stored.
func Detach(stored []byte) (value, attachment []byte) {
	if len(stored) == 0 || stored[0] != attachmentMarker {
		return stored, nil
	}
	decoder := wire.NewDecoder(stored[1:])
	if value = decoder.ReadBytes(); len(value) == 0 || decoder.Len() == 0 {
		return stored, nil
	}
	return value, decoder.GetRemaining()
}

// detachFromKey is Detach for the namespaces that have attachments. Any other value is whole.
func detachFromKey(key string, stored []byte) (value, attachment []byte) {
	if strings.HasPrefix(key, CursorPrefix) || strings.HasPrefix(key, KafkaGroupPrefix) {
		return Detach(stored)
	}
	return stored, nil
}

// getReadValue omits the attachment of a group, because each heartbeat and each list of cursors reads those entries.
func getReadValue(key string, stored []byte) []byte {
	if strings.HasPrefix(key, KafkaGroupPrefix) {
		stored, _ = Detach(stored)
	}
	return stored
}

func (q attachmentQuota) getChargedBytes(attachment []byte) int {
	return max(len(attachment)-q.freeBytes, 0)
}
