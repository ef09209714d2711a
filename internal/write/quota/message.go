// Package quota keeps the appends of a token name within its event.Quota, whichever members receive them.
//
//	appends -> Gate (in each member) -> Demand -> Ledger (in the leader) -> Permit -> Gate -> the write path
//
// A member sends an append only once a Permit has covered it, so a refusal never has a copy that can commit.
// Amounts are time: at 100 events a second, an event costs 10 ms of its quota.
//
// The package does no I/O, starts no goroutine and reads no clock. See journal/decisions/quotas.md.
package quota

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Account identifies the tokens that share a quota. Quota is part of it, so that a token with a new quota inherits no debt.
type Account struct {
	Name string
	event.Quota
}

// Demand asks for quota for one flow of a Gate.
type Demand struct {
	Account
	// FlowID is random.
	FlowID uint64
	// MayWait selects a delay instead of a refusal.
	MayWait bool
	// First covers the first queued append, and Queued all of them. Spare is for appends that have not arrived.
	First, Queued, Spare time.Duration
	// Refund returns permits that have stored nothing. The other amounts are then 0.
	Refund time.Duration
}

// Permit answers a Demand.
type Permit struct {
	// Amount is 0, or from Demand.First to Demand.Queued. With Demand.MayWait, it is usable only after Delay.
	Amount, Spare time.Duration
	// Delay is how long the flow makes no further Demand. Without Demand.MayWait, it refuses what Amount does not cover meanwhile.
	Delay time.Duration
}

// EncodeDemands writes:
//
//	(name bytes | max rate uvarint | max bytes rate uvarint | flow ID u64 | may wait bool | first, queued and spare ns uvarint)...
//
// Where queued is 0, first is the refund. A leader of v0.4.0 ignores it.
func EncodeDemands(encoder *wire.Encoder, demands []Demand) {
	for _, demand := range demands {
		encoder.PutString(demand.Name)
		encoder.PutUvarint(demand.MaxRate)
		encoder.PutUvarint(demand.MaxBytesRate)
		encoder.PutUint64(demand.FlowID)
		encoder.PutBool(demand.MayWait)
		encodeDurations(encoder, demand.First+demand.Refund, demand.Queued, demand.Spare)
	}
}

// DecodeDemands reads what EncodeDemands wrote.
func DecodeDemands(encoded []byte) (demands []Demand, err error) {
	decoder := wire.NewDecoder(encoded)
	for decoder.Len() > 0 && decoder.Err() == nil && len(demands) < maxDemandCount {
		demands = append(demands, Demand{
			Account: Account{Name: decoder.ReadString(), Quota: event.Quota{MaxRate: decoder.ReadUvarint(), MaxBytesRate: decoder.ReadUvarint()}},
			FlowID:  decoder.ReadUint64(), MayWait: decoder.ReadBool(),
			First: decodeDuration(decoder), Queued: decodeDuration(decoder), Spare: decodeDuration(decoder),
		})
		if last := &demands[len(demands)-1]; last.Queued == 0 {
			last.First, last.Refund = 0, last.First
		}
	}
	return demands, decoder.Finish()
}

// EncodePermits writes (amount, spare and delay ns uvarint)...
func EncodePermits(encoder *wire.Encoder, permits []Permit) {
	for _, permit := range permits {
		encodeDurations(encoder, permit.Amount, permit.Spare, permit.Delay)
	}
}

// DecodePermits reads what EncodePermits wrote for count demands.
func DecodePermits(encoded []byte, count int) ([]Permit, error) {
	decoder, permits := wire.NewDecoder(encoded), make([]Permit, count)
	for i := range permits {
		permits[i] = Permit{Amount: decodeDuration(decoder), Spare: decodeDuration(decoder), Delay: decodeDuration(decoder)}
	}
	return permits, decoder.Finish()
}

func encodeDurations(encoder *wire.Encoder, durations ...time.Duration) {
	for _, duration := range durations {
		encoder.PutUvarint(uint64(duration))
	}
}

func decodeDuration(decoder *wire.Decoder) time.Duration {
	return time.Duration(min(decoder.ReadUvarint(), uint64(maxCost)))
}
