package kafkaapi

import (
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kmsg"
)

var errTrailingBytes = errors.New("bytes follow the last field of the request")

// checkRequestLength runs before the request is read.
func (c *connection) checkRequestLength(key kmsg.Key, length int) error {
	maxLength := maxSmallQueryBytes
	switch {
	case !c.login.isComplete() || c.login.expectsBareMessage:
		maxLength = maxLoginBytes
	case key == kmsg.Produce:
		maxLength = maxProduceBytes
	case requestLayouts[key] != nil:
		maxLength = maxLargeQueryBytes
	}
	if length > maxLength {
		return fmt.Errorf("the request has %d bytes and the limit is %d; name fewer topics, groups or records in one request", length, maxLength)
	}
	return nil
}

// reserveEntries charges a large request for its decoded form, and for that of its response.
func (c *connection) reserveEntries(received *request) error {
	if len(received.body) <= maxSmallQueryBytes {
		return nil
	}
	entryCount, err := countEntries(received)
	if err != nil {
		return fmt.Errorf("decode version %d: %w", received.version, err)
	}
	// kmsg copies the strings.
	byteCount := len(received.body) + entryCount*queryEntryBytes
	if err := c.memory.checkRequestShare(entryCount, received.reservedBytes+byteCount); err != nil {
		return err
	}
	return received.reserveMemory(&c.memory, byteCount)
}

// checkRequestShare gives one request half of the memory for clients at most.
func (m *connectionMemory) checkRequestShare(entryCount, byteCount int) error {
	if maxBytes := headroomDivisor / 2 * m.headroomBytes; byteCount > maxBytes {
		return fmt.Errorf("the request has %d topics, partitions and other entries, which need %d bytes of memory, and this member allows %d; "+
			"raise its --memory-limit, or give each client fewer partitions", entryCount, byteCount, maxBytes)
	}
	return nil
}

// partitionCharge is the memory for what a connection keeps about partitions between requests, beyond maxPartitionsPerConnection.
type partitionCharge struct{ byteCount int }

// resize fails beyond maxChargedPartitions, or if the memory is in use.
func (p *partitionCharge) resize(memory *connectionMemory, partitionCount int) error {
	if partitionCount > maxChargedPartitions {
		return fmt.Errorf("the connection has %d partitions and the limit is %d", partitionCount, maxChargedPartitions)
	}
	byteCount := max(partitionCount-maxPartitionsPerConnection, 0) * queryEntryBytes
	if byteCount == p.byteCount {
		return nil
	}
	err := memory.resizeReservation(byteCount - p.byteCount)
	if err == nil {
		p.byteCount = byteCount
	}
	return err
}
