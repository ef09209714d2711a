package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

// An import stores each event of the Kafka batch ~kafka/NAME as an append of its own, in one of two forms:
//
//	kafka/NAME#INDEX    INDEX is the event's position in its batch
//	kafka/NAME@OFFSET   OFFSET is the one in the source
//
// Only the first is the same when a producer resends its batch to a restored source, at other offsets. The second
// is what releases up to v0.3.0 stored, and remains for their exports, in which a line may lack its index.
var copiedKafkaID = regexp.MustCompile(`^kafka/(.+)([#@])([0-9]{1,18})$`)

// kafkaIDSelector keeps the two forms from storing one event twice. One goroutine calls selectRequestID for all lines in order.
type kafkaIDSelector struct {
	// findRequest must be safe for concurrent use.
	findRequest func(requestID string) (client.Receipt, error)
	// wasLogEmpty means that only this import can have stored a copy, in one of usedForms.
	wasLogEmpty bool
	usedForms   map[byte]bool

	// batchName is that of the previous record, and firstOffset is the offset of its first line.
	batchName   string
	firstOffset client.Offset
}

// isLogEmpty is false after any error, as for a token that may not read. It gives up early, because the appends report an outage.
func isLogEmpty(ctx context.Context, cluster *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	page, err := cluster.Read(ctx, client.ReadRequest{From: math.MaxInt64, Limit: 1, Consistency: client.ConsistencyLeader})
	return err == nil && page.EndOffset == 0
}

// recordCopy takes the request ID of a line that belongs to no Kafka batch, and may be a copy itself.
func (s *kafkaIDSelector) recordCopy(requestID string) {
	if parts := copiedKafkaID.FindStringSubmatch(requestID); parts != nil {
		s.recordForm(parts[2][0])
	}
}

func (s *kafkaIDSelector) recordForm(separator byte) {
	if s.usedForms == nil {
		s.usedForms = map[byte]bool{}
	}
	s.usedForms[separator] = true
}

// selectRequestID starts the lookup for the copy of record, which belongs to the batch batchName. awaitID
// returns the form that the line supports, unless the cluster has the event in the other one.
func (s *kafkaIDSelector) selectRequestID(batchName string, record *event.Record) (awaitID func() (string, error)) {
	if batchName != s.batchName || record.Offset < s.firstOffset {
		s.batchName, s.firstOffset = batchName, record.Offset
	}
	ownForm, ownNumber, otherForm, otherNumber := byte('#'), uint64(record.AppendPosition.Index), byte('@'), uint64(record.Offset)
	if record.AppendPosition.Count == 0 {
		// The index is right if the input has the start of the batch.
		ownForm, ownNumber, otherForm, otherNumber = otherForm, otherNumber, ownForm, uint64(record.Offset-s.firstOffset)
	}
	s.recordForm(ownForm)
	selectedID := fmt.Sprintf("kafka/%s%c%d", batchName, ownForm, ownNumber)
	if s.wasLogEmpty && !s.usedForms[otherForm] {
		return func() (string, error) { return selectedID, nil }
	}
	var lookup errgroup.Group
	lookup.Go(func() error {
		otherID := fmt.Sprintf("kafka/%s%c%d", batchName, otherForm, otherNumber)
		switch _, err := s.findRequest(otherID); {
		case err == nil:
			selectedID = otherID
		case !errors.Is(err, client.ErrNotFound):
			return fmt.Errorf("look for an earlier copy of the Kafka batch %q: %w", batchName, err)
		}
		return nil
	})
	return func() (string, error) {
		err := lookup.Wait()
		return selectedID, err
	}
}
