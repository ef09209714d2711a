package raft

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

var (
	sampleVector = Vector{{Number: 1, Nonce: 3, Address: "a:7400"}, 4: {Number: 300, Nonce: 5, Address: "e:7400"}}
	sampleState  = HardState{
		ClusterID: event.ClusterID{1}, IsEstablished: true, Term: 7, HasVoted: true, VotedFor: NoVoter,
		Vector: sampleVector, HasLostData: true, IsSuperseded: true, Epochs: Epochs{Current: 9, Known: [maxKnownEpochCount]Epoch{11, 9}},
	}
)

func buildSampleMessage() Message {
	first := event.BuildBatch(event.LogPosition{}, 1, 0, 10, nil)
	second := event.BuildBatch(first.LogPosition(), 2, 1, 20, nil)
	third := event.BuildBatch(second.LogPosition(), 3, 2, 30, nil)
	return Message{
		Kind: KindAppend, To: 1, From: 4, Nonce: 5, ClusterID: event.ClusterID{1}, Vector: sampleVector, Term: 3,
		Flags: FlagEstablished | FlagUrgent, Last: third.LogPosition(), Commit: second.LogPosition(), Round: 6, RequesterNonce: 7,
		AcceptedIndex: 9, DurableIndex: 8, Rank: 2, Successor: NoVoter, Previous: first.LogPosition(), Batches: []event.Batch{second, third},
	}
}

func encodeMessage(message Message) []byte {
	var encoder wire.Encoder
	message.Encode(&encoder, wire.CurrentVersion)
	return append(encoder.Buffer, slices.Concat(message.Batches...)...)
}

func decodeMessage(payload []byte) (Message, error) {
	return DecodeMessage(payload, wire.CurrentVersion)
}

func encodeState(state HardState) []byte {
	var encoder wire.Encoder
	state.Encode(&encoder)
	return encoder.Buffer
}

func decodeState(payload []byte) (HardState, error) {
	decoder := wire.NewDecoder(payload)
	state := DecodeHardState(decoder, true)
	if state.Epochs.Current == 0 {
		decoder.Failf("the state has no epoch")
	}
	return state, decoder.Finish()
}

// fuzzCodec requires that sample, and every value that decodes, survives a round trip.
func fuzzCodec[T any](f *testing.F, sample T, encode func(T) []byte, decode func([]byte) (T, error)) {
	requireRoundTrip := func(tb testing.TB, expected T) {
		if actual, err := decode(encode(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			tb.Fatalf("the round trip gave %+v and error %v, expected %+v", actual, err, expected)
		}
	}
	requireRoundTrip(f, sample)
	encoded := encode(sample)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)/2])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decode(payload); err == nil {
			requireRoundTrip(t, decoded)
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	fuzzCodec(f, buildSampleMessage(), encodeMessage, decodeMessage)
}

func FuzzDecodeForwardedAppend(f *testing.F) {
	sample := buildSampleMessage()
	sample.Kind, sample.Peer, sample.End = KindForwardedAppend, 2, sample.Last
	fuzzCodec(f, sample, encodeMessage, decodeMessage)
}

func FuzzDecodeInvitation(f *testing.F) {
	sample := Message{Kind: KindInvitation, Flags: FlagVerified | FlagLagging, Epoch: 9, KnownEpochs: []Epoch{11, 9}, DirectoryID: 13, Address: "f:7400"}
	fuzzCodec(f, sample, encodeMessage, decodeMessage)
}

func TestVersion3EncodingIsThatOfItsRelease(t *testing.T) {
	const released = "06010405000000000000000100000000000000000000000000000001030000000000000006613a373430300000000000000000000000000000000000" +
		"00000000000000000000000000ac02050000000000000006653a37343030038188030303f709aca943c30c86001e0202a9d38e20645787ee00140607" +
		"090802ff010128061f58ac26453f000a"
	message := buildSampleMessage()
	message.Kind, message.Batches, message.Epoch, message.KnownEpochs = KindFenceReply, nil, 9, []Epoch{9}
	message.Flags |= FlagSuperseded | FlagForwarding | FlagVerified | FlagLearner
	var encoder wire.Encoder
	message.Encode(&encoder, wire.Version3)
	if actual := hex.EncodeToString(encoder.Buffer); actual != released {
		t.Errorf("the encoding is %s, expected %s", actual, released)
	}
	if decoded, err := DecodeMessage(encoder.Buffer, wire.Version3); err != nil || decoded.Vector != message.Vector || decoded.Epoch != 0 {
		t.Errorf("DecodeMessage returned %+v and error %v, expected the vector and no epoch", decoded, err)
	}
}

func FuzzDecodeHardState(f *testing.F) { fuzzCodec(f, sampleState, encodeState, decodeState) }
