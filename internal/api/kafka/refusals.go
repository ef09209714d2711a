package kafkaapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// These replace the names of Kafka's errors and APIs in metrics and logs.
const (
	// closedErrorName stands for a refusal that closes the connection, because no response can express it.
	closedErrorName = "CONNECTION_CLOSED"
	// noAPIName stands for a connection that is refused apart from any request.
	noAPIName = "None"
)

var (
	errEvicted       = errors.New("the connection held memory that other clients need, and made no progress; raise --memory-limit if the client is healthy")
	errNoDescriptors = errors.New("the member has no file descriptor for another client; raise its limit on open files")
)

// routineErrors are steps of healthy clients, as are the retriable ones.
var routineErrors = []*kerr.Error{kerr.RebalanceInProgress, kerr.MemberIDRequired, kerr.UnknownMemberID, kerr.IllegalGeneration, kerr.TopicAlreadyExists}

// refusalLog writes one line for each API and error in each refusalLogInterval. It is safe for concurrent use.
type refusalLog struct {
	logger *slog.Logger
	mutex  sync.Mutex
	// Both parts of a key come from fixed lists.
	byKind map[[2]string]*refusalLogState
}

type refusalLogState struct {
	logTime      time.Time
	omittedCount int
}

// refusal has the error code 0 if it closes the connection.
type refusal struct {
	apiName, clientHost, clientID string
	errorCode                     int16
	cause                         error
}

func (l *refusalLog) logRefusal(refused refusal) {
	errorName, level := closedErrorName, slog.LevelWarn
	if kafkaError := kerr.TypedErrorForCode(refused.errorCode); kafkaError != nil {
		if errorName = kafkaError.Message; kafkaError.Retriable || slices.Contains(routineErrors, kafkaError) {
			level = slog.LevelInfo
		}
	}
	if omittedCount, isDue := l.takeLine([2]string{refused.apiName, errorName}); isDue {
		l.logger.Log(context.Background(), level, "refused a Kafka request", "api", refused.apiName, "code", errorName,
			"client", refused.clientHost, "client_id", truncateClientID(refused.clientID), "error", refused.cause, "omitted_count", omittedCount)
	}
}

func (l *refusalLog) takeLine(kind [2]string) (omittedCount int, isDue bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.byKind[kind]; previous != nil {
		if time.Since(previous.logTime) < refusalLogInterval {
			previous.omittedCount++
			return 0, false
		}
		omittedCount = previous.omittedCount
	}
	l.byKind[kind] = &refusalLogState{logTime: time.Now()}
	return omittedCount, true
}

func truncateClientID(clientID string) string {
	return clientID[:min(len(clientID), maxLoggedClientIDBytes)]
}

// recordResult counts a request, and logs its refusal. closeError, unless nil, ends the connection.
func (c *connection) recordResult(received *request, closeError error) {
	refused := refusal{received.key.Name(), c.clientHost, received.clientID, received.firstErrorCode, received.firstError}
	if refused.errorCode == 0 && closeError != nil && !isDisconnection(closeError) {
		refused.cause = closeError
		c.recordClose(refused)
		return
	}
	if c.metrics.CountRequest(refused.apiName, getErrorName(refused.errorCode)); refused.errorCode != 0 {
		c.refusalLog.logRefusal(refused)
	}
}

func (s *server) recordClose(refused refusal) {
	s.metrics.CountRequest(refused.apiName, closedErrorName)
	s.refusalLog.logRefusal(refused)
}

// isDisconnection reports whether err comes from the client's close or silence, or from the member's stop.
func isDisconnection(err error) bool {
	_, isSocketError := errors.AsType[*net.OpError](err)
	return isSocketError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled)
}
