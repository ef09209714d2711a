package eventjson

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

// appendScan appends about 170 bytes. Their lengths vary, so that the CPU cannot learn the branches.
func appendScan(data []byte, random *rand.Rand) []byte {
	cities := []string{"Köln", "Lyon", "Rotterdam", "Bratislava", "Frankfurt am Main", "Graz", "Porto"}
	return fmt.Appendf(data, `{"id":"depot-%d/%x","parcel":"DE%d","city":%q,"weight_kg":%.2f,"fragile":%t,"position":[%.4f,%.4f],"time":"2027-01-08T09:30:00Z"}`,
		random.IntN(9000), random.Uint64()>>random.IntN(40), random.Uint32(), cities[random.IntN(len(cities))], random.Float64()*30, random.IntN(2) == 0, random.Float64()*90, random.Float64()*20)
}

// runForEachShape passes about 2 MB of different records to run.
func runForEachShape(b *testing.B, run func(b *testing.B, encoder *Encoder, records []event.Record)) {
	for _, scanCount := range []int{1, 3, 5000} {
		random, records := rand.New(rand.NewPCG(1, 2)), make([]event.Record, 10_000/scanCount)
		for i := range records {
			data := []byte("[")
			for range scanCount {
				data = append(appendScan(data, random), ',')
			}
			data[len(data)-1] = ']'
			records[i] = event.Record{RequestID: "0123456789abcdef", Event: event.Event{Data: data, Key: []byte("DE123456")}}
		}
		for _, name := range ListEncodings() {
			b.Run(fmt.Sprintf("%d-scans/%s", scanCount, name), func(b *testing.B) {
				b.SetBytes(int64(len(records[0].Data)))
				b.ReportAllocs()
				run(b, &Encoder{Encoding: Encoding(name)}, records)
			})
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	runForEachShape(b, func(b *testing.B, encoder *Encoder, records []event.Record) {
		var buffer []byte
		for i := 0; b.Loop(); i++ {
			buffer = encoder.AppendRecord(buffer[:0], &records[i%len(records)])
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	runForEachShape(b, func(b *testing.B, encoder *Encoder, records []event.Record) {
		lines := make([][]byte, len(records))
		for i := range records {
			_, fields, _ := bytes.Cut(encoder.AppendRecord(nil, &records[i]), []byte(`Z",`))
			lines[i] = formatLine("{" + string(fields))
		}
		var decoder AppendDecoder
		for i := 0; b.Loop(); i++ {
			if _, err := decoder.DecodeAppend(lines[i%len(lines)]); err != nil {
				b.Fatal(err)
			}
		}
	})
}
