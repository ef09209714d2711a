package kafkaapi

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// LossReport remembers the last connection that may have lost records of a producer with acks=0. That producer has reported
// them as delivered, and no response can correct it, so the member warns instead. It is safe for concurrent use.
type LossReport struct{ last atomic.Pointer[suspectedLoss] }

type suspectedLoss struct {
	clientHost, clientID string
	closeTime            time.Time
}

// ListWarnings names the client for lossWarningDuration.
func (r *LossReport) ListWarnings() []string {
	loss := r.last.Load()
	if loss == nil || time.Since(loss.closeTime) > lossWarningDuration {
		return nil
	}
	return []string{fmt.Sprintf("the connection of the Kafka producer %q at %s, which uses acks=0, broke at %s, so records that it reported as "+
		"delivered may be lost; set acks=all", loss.clientID, loss.clientHost, loss.closeTime.UTC().Format(time.RFC3339))}
}

func isReset(err error) bool {
	return errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

// recordSuspectedLoss takes the errors that ended the connection. Only an orderly close between requests delivers all of a client's bytes.
func (c *connection) recordSuspectedLoss(sendError, receiveError error) {
	isOrderly := c.isBetweenFrames && (errors.Is(receiveError, io.EOF) || errors.Is(receiveError, os.ErrDeadlineExceeded))
	if c.unacknowledgedClientID == nil || c.serving.Err() != nil || isOrderly && sendError == nil && !c.hasSeenReset {
		return
	}
	c.metrics.CountSuspectedLoss()
	c.Losses.last.Store(&suspectedLoss{c.clientHost, truncateClientID(*c.unacknowledgedClientID), time.Now()})
}
