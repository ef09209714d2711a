package swim

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func newTestNode(index int) *Node {
	return New(Config{Profile: getTestProfile(index), Random: rand.New(rand.NewPCG(1, 2))}, 0)
}

func newLargestPacket() packet {
	sender := record{
		Profile: Profile{
			Name:    strings.Repeat("n", maxNameBytes),
			Role:    service.RoleFollower,
			Address: strings.Repeat("a", maxAddressBytes),
			HTTPURL: strings.Repeat("u", maxHTTPURLBytes),
		},
		incarnation: math.MaxUint64,
		processID:   math.MaxUint64,
	}
	accused := sender
	accused.state, accused.age = stateDead, purgeAge
	for _, letter := range []string{"x", "y", "z"} {
		accused.addSuspicionReport(suspicionReport{accuser: strings.Repeat(letter, maxNameBytes), reason: reasonHeartbeatsStopped})
	}
	return packet{kind: kindIndirectPing, sequence: math.MaxUint64, digest: 7, target: sender.Name, sender: sender, records: []record{accused}}
}

func prependChecksum(body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(body, castagnoliTable)), body...)
}

func TestLargestPacketRoundTrips(t *testing.T) {
	expected := newLargestPacket()
	if decoded, err := decodePacket(expected.encode()); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}

func TestInvalidPacketsHaveNoEffect(t *testing.T) {
	valid := packet{clusterID: event.ClusterID{1}, kind: kindPing, sender: record{Profile: getTestProfile(1)}}
	foreign, unprintable, oversized := valid, valid, valid
	foreign.clusterID = event.ClusterID{2}
	unprintable.sender.Name = "name\x1b[2J"
	oversized.records = slices.Repeat([]record{valid.sender}, 30)
	encoded := valid.encode()
	invalid := [][]byte{
		foreign.encode(), unprintable.encode(), oversized.encode(),
		prependChecksum(append([]byte{packetVersion + 1}, encoded[checksumBytes+1:]...)),
	}
	for index := range encoded {
		corrupt := slices.Clone(encoded)
		corrupt[index] ^= 1
		invalid = append(invalid, corrupt, encoded[:index])
	}
	node := newTestNode(0)
	node.SetClusterID(valid.clusterID)
	for index, payload := range invalid {
		if err := node.HandlePacket(0, payload); err == nil || len(node.byName) != 1 || len(node.effects.Packets) != 0 {
			t.Fatalf("invalid packet %d was accepted", index)
		}
	}
	if err := node.HandlePacket(0, encoded); err != nil || len(node.byName) != 2 {
		t.Errorf("the valid packet was not accepted: %v", err)
	}
}

// checkOutputIsValid runs node's timers and decodes what it sends.
func checkOutputIsValid(t *testing.T, node *Node) {
	for range 100 {
		for _, sent := range node.Advance(node.Deadline()).Packets {
			if _, err := decodePacket(sent.Payload); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func FuzzHandlePacket(f *testing.F) {
	for kind := range packetKindCount {
		largest := newLargestPacket()
		largest.kind = kind
		typical := packet{kind: kind, target: "voter-1", sender: record{Profile: getTestProfile(1)}, records: []record{{Profile: getTestProfile(0), state: stateSuspect}}}
		f.Add(largest.encode()[checksumBytes:], typical.encode()[checksumBytes:])
	}
	f.Fuzz(func(t *testing.T, firstBody, secondBody []byte) {
		node := newTestNode(0)
		for _, payload := range [][]byte{firstBody, prependChecksum(firstBody), prependChecksum(secondBody)} {
			if node.HandlePacket(node.now, payload) == nil {
				checkOutputIsValid(t, node)
			}
		}
	})
}

func FuzzAnswerExchange(f *testing.F) {
	f.Add((&exchangeRequest{sender: record{Profile: getTestProfile(1)}}).encode())
	f.Add((&exchangeRequest{sender: record{Profile: getTestProfile(1)}, hasLivePeers: true, bucketDigests: make([]uint64, bucketCount)}).encode())
	f.Fuzz(func(t *testing.T, request []byte) {
		node := newTestNode(0)
		if reply, err := node.AnswerExchange(0, request); err == nil {
			if err := newTestNode(2).FinishExchange(0, node.self.Address, reply); err != nil {
				t.Fatal(err)
			}
			checkOutputIsValid(t, node)
		}
	})
}

func FuzzFinishExchange(f *testing.F) {
	reply, _ := newTestNode(1).AnswerExchange(0, (&exchangeRequest{sender: newLargestPacket().sender}).encode())
	f.Add(reply)
	f.Fuzz(func(t *testing.T, reply []byte) {
		if node := newTestNode(0); node.FinishExchange(0, "seed:1", reply) == nil {
			checkOutputIsValid(t, node)
		}
	})
}
