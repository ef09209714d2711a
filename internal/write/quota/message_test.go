package quota

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func FuzzDecodeDemands(f *testing.F) {
	var example wire.Encoder
	EncodeDemands(&example, []Demand{{Account: Account{Name: "depot"}, FlowID: 7, MayWait: true, First: 1, Queued: time.Hour, Spare: 3}})
	f.Add(example.Buffer)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		demands, err := DecodeDemands(encoded)
		if err != nil {
			return
		}
		var ledger Ledger
		var permits []Permit
		for _, demand := range demands[:min(len(demands), 1)] {
			permits = append(permits, ledger.GrantPermit(1, demand))
		}
		var request, reply wire.Encoder
		EncodeDemands(&request, demands)
		EncodePermits(&reply, permits)
		if repeated, err := DecodeDemands(request.Buffer); err != nil || !slices.Equal(repeated, demands) {
			t.Fatalf("decoded %+v with error %v, expected %+v", repeated, err, demands)
		}
		if repeated, err := DecodePermits(reply.Buffer, len(permits)); err != nil || !slices.Equal(repeated, permits) {
			t.Fatalf("decoded %+v with error %v, expected %+v", repeated, err, permits)
		}
	})
}
