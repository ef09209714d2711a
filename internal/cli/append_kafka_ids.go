package cli

import (
	"errors"
	"fmt"
	"regexp"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
)

// An import stores each event of the Kafka batch ~kafka/NAME as an append of its own, in one of two forms:
//
//	kafka/NAME#INDEX    INDEX is the event's position in its batch
//	kafka/NAME@OFFSET   OFFSET is the one in the source
//
// Only the first is the same when a producer resends its batch to a restored source, at other offsets. The second
// is what releases up to v0.3.0 stored, and remains for their exports, in which a line may lack its index.
var copiedKafkaID = regexp.MustCompile(`^kafka/(.+)([#@])([0-9]{1,18})$`)

// maxParallelIDLookups bounds the lookups that kafkaIDSelector has in flight.
const maxParallelIDLookups = 256

// kafkaIDSelector keeps the two forms from storing one event twice.
type kafkaIDSelector struct {
	// findRequest must be safe for concurrent use.
	findRequest func(requestID string) (client.Receipt, error)

	// batchName is that of the previous record, and firstOffset is the offset of its first line.
	batchName   string
	firstOffset client.Offset
	// isStored has the results of the latest lookups.
	isStored map[string]bool
}

// selectRequestID returns the ID for the copy of record, which belongs to the batch batchName. That is
// the form that the line supports, unless the cluster has the event in the other one.
func (s *kafkaIDSelector) selectRequestID(batchName string, record *client.Record) (string, error) {
	if batchName != s.batchName || record.Offset < s.firstOffset {
		s.batchName, s.firstOffset = batchName, record.Offset
	}
	position := record.AppendPosition
	index, lookupCount := int(position.Index), int(position.Count)-int(position.Index)
	formatOwn := func(distance int) string { return fmt.Sprintf("kafka/%s#%d", batchName, index+distance) }
	formatOther := func(distance int) string {
		return fmt.Sprintf("kafka/%s@%d", batchName, record.Offset+client.Offset(distance))
	}
	if position.Count == 0 {
		// The index is right if the input has the start of the batch. The lookups double, because the batch's end is unknown.
		index = int(record.Offset - s.firstOffset)
		formatOwn, formatOther, lookupCount = formatOther, formatOwn, index+1
	}
	otherID := formatOther(0)
	if _, isKnown := s.isStored[otherID]; !isKnown {
		if err := s.findRequests(formatOther, min(max(lookupCount, 1), maxParallelIDLookups)); err != nil {
			return "", err
		}
	}
	if s.isStored[otherID] {
		return otherID, nil
	}
	return formatOwn(0), nil
}

// findRequests replaces isStored with the results for the next eventCount events of the batch.
func (s *kafkaIDSelector) findRequests(formatID func(distance int) string, eventCount int) error {
	var lookups errgroup.Group
	results := make([]bool, eventCount)
	for distance := range results {
		lookups.Go(func() error {
			_, err := s.findRequest(formatID(distance))
			if results[distance] = err == nil; errors.Is(err, client.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return fmt.Errorf("look for an earlier copy of the Kafka batch %q: %w", s.batchName, err)
	}
	s.isStored = make(map[string]bool, eventCount)
	for distance, isStored := range results {
		s.isStored[formatID(distance)] = isStored
	}
	return nil
}
