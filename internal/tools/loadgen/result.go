package loadgen

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// Result is the output of `quorlog bench --json`.
type Result struct {
	Rate            int      `json:"rate"`
	DurationSeconds float64  `json:"duration_seconds"`
	ProducerCount   int      `json:"producer_count"`
	ReaderCount     int      `json:"reader_count"`
	Payload         Payload  `json:"payload"`
	Protocol        Protocol `json:"protocol"`

	// AcknowledgedPerSecond counts only what was acknowledged before the load ended, so a
	// cluster that falls behind does not reach Rate. Duplicates are not counted.
	AcknowledgedPerSecond float64 `json:"acknowledged_per_second"`
	AcknowledgedCount     int     `json:"acknowledged_count"`
	// FailedCount counts the appends and duplicates that had no success within Config.Timeout.
	FailedCount int `json:"failed_count"`
	// LastError is the error of the last unsuccessful attempt, if an append failed.
	LastError string `json:"last_error,omitempty"`
	// AbandonedCount counts the appends that a mixed workload did not retry after a refusal.
	AbandonedCount      int `json:"abandoned_count,omitempty"`
	RefusedAttemptCount int `json:"refused_attempt_count"`
	// RefusalCodes has each code of those refusals at least once. It omits those of ProtocolClient.
	RefusalCodes []problem.Code `json:"-"`
	// UnknownAttemptCount includes the attempts that got no answer.
	UnknownAttemptCount int `json:"unknown_attempt_count"`

	Latency
	// SlowAppendCount counts the appends that failed or took longer than SlowAppendLatency.
	SlowAppendCount int          `json:"slow_append_count"`
	MaxAckGap       Milliseconds `json:"max_ack_gap_ms"`
	// FollowerLagP99 counts from an event's acknowledgement to its arrival at a tailing reader.
	FollowerLagP99 Milliseconds `json:"follower_lag_p99_ms"`
	// SendDelayP99 is the part of the latency that passed before the generator could send.
	SendDelayP99 Milliseconds `json:"send_delay_p99_ms"`
	// RefusalP99 counts from the transmission of an attempt to its refusal.
	RefusalP99 Milliseconds `json:"refusal_p99_ms"`
	// ConnectTime is the time that all producers took to connect.
	ConnectTime Milliseconds `json:"connect_ms"`
	// DrainTime counts from the end of the load to the last acknowledgement.
	DrainTime Milliseconds `json:"drain_ms"`
	// MinServerAcknowledgedPercent is the lowest share of its appends that any server got acknowledged.
	MinServerAcknowledgedPercent float64 `json:"min_server_acknowledged_percent"`
	// CrossZoneBytesPerAppend is what members sent to members of other zones. It is nil without zones, or if a member failed.
	CrossZoneBytesPerAppend *float64 `json:"cross_zone_bytes_per_append,omitempty"`
	// LeaderChangeCount counts the terms after the first in which a voter reported a leader.
	LeaderChangeCount int `json:"leader_change_count"`

	// IsVerified is true if the whole record was checked and has no violation.
	IsVerified bool                `json:"verified"`
	Violations []checker.Violation `json:"violations,omitempty"`
	// TopicOffsets covers the events that were read back.
	TopicOffsets checker.TopicOffsets `json:"-"`
	// VerifiedEventCount counts the events that were read back, those of other clients included.
	VerifiedEventCount int `json:"verified_event_count"`
	LeaderReadCount    int `json:"leader_read_count,omitempty"`
	OrderedAppendCount int `json:"ordered_append_count,omitempty"`

	// Clients is nil unless Protocol is ProtocolClient.
	Clients *ClientCounts `json:"clients,omitempty"`
	// Intervals is for the caller to fill, from Timeline.ListWaitIntervals.
	Intervals []WaitInterval `json:"intervals,omitempty"`

	// Timeline is nil only if the load never started.
	Timeline *Timeline `json:"-"`
}

// Err describes the violations and failed appends, and is nil if there are none.
func (r *Result) Err() error {
	var failures []error
	for _, violation := range r.Violations {
		failures = append(failures, errors.New(violation.String()))
	}
	if r.FailedCount > 0 {
		failures = append(failures, fmt.Errorf("%d appends failed; last error: %s", r.FailedCount, r.LastError))
	}
	return errors.Join(failures...)
}

// buildResult fills the fields that need no verification.
func (g *Generator) buildResult(record *checker.Record) Result {
	timeline := g.buildTimeline(record.BuildFrontier())
	result := Result{
		Rate: g.config.Rate, ProducerCount: g.config.Producers, Payload: g.config.Payload, Protocol: g.config.Protocol,
		DurationSeconds:              timeline.Duration.Seconds(),
		AcknowledgedPerSecond:        math.Round(10*timeline.MeasureThroughput(0, timeline.Duration)) / 10,
		AcknowledgedCount:            len(timeline.acknowledgementTimes),
		Latency:                      timeline.MeasureLatency(0, timeline.Duration),
		MaxAckGap:                    ToMilliseconds(timeline.FindLongestGap(0, timeline.Duration).Length),
		ConnectTime:                  ToMilliseconds(g.connectDuration),
		DrainTime:                    ToMilliseconds(timeline.measureDrainTime()),
		MinServerAcknowledgedPercent: math.Round(1000*timeline.findMinServerShare()) / 10,
		LeaderChangeCount:            max(0, len(record.Leaderships)-1),
		OrderedAppendCount:           len(record.Predecessors),
		Timeline:                     timeline,
	}
	var waits Waits
	for current := range timeline.samples.All() {
		waits.addLatency(current.latency)
	}
	if result.SlowAppendCount = waits.SlowCount; g.config.Protocol == ProtocolClient {
		result.Clients = new(g.SumClientCounts())
	}
	g.addAttemptFigures(&result, record)
	g.addReaderFigures(&result, timeline.frontier)
	return result
}

func (g *Generator) addAttemptFigures(result *Result, record *checker.Record) {
	var sendDelays, refusalDelays []time.Duration
	for _, s := range g.shards {
		// A Go client does not retry every refusal, so a secondary one's failures appear only in the waits.
		if !s.isPublic || !s.isSecondary {
			result.FailedCount += s.failedCount
		}
		result.AbandonedCount += s.abandonedCount
		result.RefusalCodes = append(result.RefusalCodes, s.refusalCodes...)
		for delay := range s.sendDelays.All() {
			sendDelays = append(sendDelays, *delay)
		}
	}
	result.SendDelayP99 = summarizeLatencies(sendDelays).P99
	for attempt := range record.Attempts.All() {
		switch attempt.Outcome {
		case checker.Refused:
			result.RefusedAttemptCount++
			refusalDelays = append(refusalDelays, attempt.End.Sub(attempt.Start))
		case checker.Unknown, checker.Unanswered:
			result.UnknownAttemptCount++
		}
	}
	result.RefusalP99 = summarizeLatencies(refusalDelays).P99
}

// addReaderFigures samples the lag at evenly spaced offsets, so that a page weighs as much as its events.
func (g *Generator) addReaderFigures(result *Result, frontier checker.Frontier) {
	const lagSamplesPerReader = 50_000
	stride := event.Offset(1 + result.AcknowledgedCount/lagSamplesPerReader)
	var lags []time.Duration
	for _, current := range g.readers {
		if current.kind == readerTail {
			result.ReaderCount++
		}
		for read := range current.view.Reads.All() {
			if read.IsLeaderRead {
				result.LeaderReadCount++
			}
			for offset := (read.From + stride - 1) / stride * stride; current.kind == readerTail && offset < read.NextOffset; offset += stride {
				if acknowledgementTime, isFound := frontier.FindTime(offset); isFound {
					lags = append(lags, max(0, read.End.Sub(acknowledgementTime)))
				}
			}
		}
	}
	result.FollowerLagP99 = summarizeLatencies(lags).P99
}
