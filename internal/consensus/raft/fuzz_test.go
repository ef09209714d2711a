package raft

import (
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

func FuzzDecodeHardState(f *testing.F) { fuzzCodec(f, sampleState, encodeState, decodeState) }
