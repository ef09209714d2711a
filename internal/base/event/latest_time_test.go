package event

import "testing"

func TestLatestTimeLeavesTheEventsOfItsBatchUnchanged(t *testing.T) {
	for _, topic := range []string{"", "scans"} {
		request, err := NewAppend("a", "", Event{Topic: topic, Data: []byte("data")})
		if err != nil {
			t.Fatal(err)
		}
		for latestTime, expected := range map[Timestamp]Timestamp{0: 5, 3: 5, 9: 9} {
			draft := UnencodedBatch{Term: 1, Timestamp: 5, LatestTime: latestTime, Appends: []Append{request}, FindPartitionCount: func(string) int { return 1 }}
			batch := draft.Encode(CodecNone).AttachTo(LogPosition{})
			var summary PartitionSummary
			if err := summary.Decode(batch); err != nil || batch.GetLatestTime() != expected || (len(summary.Topics) == 1) != (topic != "") {
				t.Errorf("topic %q: the latest time is %d, expected %d; the summary is %v with error %v", topic, batch.GetLatestTime(), expected, summary, err)
			}
			for record, err := range batch.Records(0, 1) {
				if err != nil || record.RequestID != "a" || record.Topic != topic || string(record.Data) != "data" {
					t.Errorf("topic %q: the record is %+v with error %v", topic, record, err)
				}
			}
		}
	}
}
