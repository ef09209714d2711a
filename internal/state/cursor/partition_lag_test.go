package cursor

import (
	"context"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

type fixedEnds map[string]service.TopicEnds

func (f fixedEnds) FindPartitionEnds(_ context.Context, topics []string) (results []service.TopicEnds, _ error) {
	for _, topic := range topics {
		results = append(results, f[topic])
	}
	return results, nil
}

func TestLagOfAPartitionEndsAfterItsLastEvent(t *testing.T) {
	ends := fixedEnds{"scans": {Partitions: []service.PartitionEnd{{EndOffset: 10}, {EndOffset: 14}}}, "uncounted": {CountedFrom: 50}}
	for name, expected := range map[string]uint64{"g@scans:0": 0, "g@scans:1": 4, "g@scans:2": 90, "g@uncounted:0": 40, "g": 90} {
		cursors := []service.CursorStatus{{Cursor: service.Cursor{Name: name, NextOffset: 10}, Lag: 90}}
		if err := LimitPartitionLags(t.Context(), cursors, ends); err != nil || cursors[0].Lag != expected {
			t.Errorf("%s has the lag %d and the error %v, expected %d", name, cursors[0].Lag, err, expected)
		}
	}
}
