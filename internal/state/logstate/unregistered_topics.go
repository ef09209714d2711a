package logstate

import (
	"bytes"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const unregisteredTopicBytes = 8 << 10

// unregisteredTopics has a bit for the hash of each topic with an event that could not register it, from feature level 4 on.
// It is empty until the first, and full if an earlier level may have left a name unrecorded.
type unregisteredTopics []byte

func locateTopicBit(name string) (index uint64, mask byte) {
	hash := xxh3.HashString(name)
	return hash / 8 % unregisteredTopicBytes, 1 << (hash % 8)
}

func (u *unregisteredTopics) addName(name string) {
	if len(*u) == 0 {
		*u = make([]byte, unregisteredTopicBytes)
	}
	index, mask := locateTopicBit(name)
	(*u)[index] |= mask
}

func (u *unregisteredTopics) addAllNames() { *u = bytes.Repeat([]byte{0xff}, unregisteredTopicBytes) }

func (u unregisteredTopics) mayContain(name string) bool {
	index, mask := locateTopicBit(name)
	return len(u) > 0 && u[index]&mask != 0
}

// forbidsWrite reports whether write creates a versioned topic that may have events already, which would have no versions.
func (u unregisteredTopics) forbidsWrite(write event.StateWrite) bool {
	if len(u) == 0 || !strings.HasPrefix(write.Key, TopicPrefix) {
		return false
	}
	created, err := DecodeTopic(service.StateEntry{Key: write.Key, Value: write.Value})
	return err == nil && created.IsVersioned && u.mayContain(created.Name)
}

func decodeUnregisteredTopics(decoder *wire.Decoder) unregisteredTopics {
	encoded := decoder.ReadBytes()
	if len(encoded) != 0 && len(encoded) != unregisteredTopicBytes {
		decoder.Failf("the set of unregistered topics has %d bytes, expected 0 or %d", len(encoded), unregisteredTopicBytes)
	}
	return bytes.Clone(encoded)
}
