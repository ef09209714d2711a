package httpapi

import (
	"fmt"
	"strings"
	"testing"
)

func BenchmarkDecodeLine(b *testing.B) {
	const header = `{"name":"status","value":"ZGVsaXZlcmVk"}`
	data := `"data":"` + strings.Repeat("AAAA", 174) + `"`
	for _, shape := range []struct {
		name, event string
		eventCount  int
	}{
		{"one-event", "{" + data + "}", 1},
		{"three-headers", fmt.Sprintf(`{%s,"headers":[%[2]s,%[2]s,%[2]s]}`, data, header), 1},
		{"100-events", "{" + data + "}", 100},
		{"330000-headers", `{"data":"","headers":[` + repeatElement(`{"name":"a","value":""}`, 110_000) + `]}`, 3},
	} {
		line := []byte(`{"request_id":"0123456789abcdef","events":[` + repeatElement(shape.event, shape.eventCount) + `]}`)
		b.Run(shape.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := decodeLine(line, testDecoders); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func repeatElement(element string, count int) string {
	return strings.Repeat(element+",", count-1) + element
}
