package httpapi

import (
	"time"

	"github.com/quorlog/quorlog/internal/api/eventjson"
)

// Connections.
const (
	// maxHeaderBytes bounds the memory of a request before it is authenticated.
	maxHeaderBytes = 32 << 10
	// readTimeout bounds the arrival of a request's header, and of each minReadProgressBytes of its body.
	readTimeout = 10 * time.Second
	// writeTimeout bounds the sending of a small response, and of each chunk of a large one.
	writeTimeout = 30 * time.Second
	// idleTimeout frees the descriptors of abandoned connections.
	idleTimeout = 5 * time.Minute
	// maxFragmentDelay is how long a fastConn waits for the rest of a request. net/http times out the slower ones.
	maxFragmentDelay = 500 * time.Millisecond
	// deadlineSlack lets many requests share one update of the idle deadline.
	deadlineSlack = 10 * time.Second
	// writeDeadlineSlack does the same for the write deadline.
	writeDeadlineSlack = time.Second
	// minReadBytes is the least free capacity for a read. It is small, because idle connections keep it.
	minReadBytes = 1 << 10
	// maxTrailingLineEndBytes is how many CR and LF bytes net/http skips after the body of a POST.
	maxTrailingLineEndBytes = 4
	// maxSimpleHeaderBytes bounds the fast path's parsing. A longer header goes to net/http.
	maxSimpleHeaderBytes = 4 << 10
)

// Request bodies.
const (
	// minReadProgressBytes is how much of a body must arrive within each readTimeout.
	minReadProgressBytes = 16 << 10
	// maxDiscardedBytes bounds the unused body that is read so that its sender can receive the response.
	maxDiscardedBytes = 64 << 20
	// maxCursorBodyBytes exceeds every valid body.
	maxCursorBodyBytes = 4 << 10
	// maxTopicBodyBytes exceeds every valid body.
	maxTopicBodyBytes = 1 << 10
)

// Uploads of JSON Lines.
const (
	// uploadBufferBytes lets one read deliver many lines.
	uploadBufferBytes = 128 << 10
	// maxStatedIDs bounds the request IDs that are taken from one invalid line.
	maxStatedIDs = 16

	// Bounds on the lines of one request that await their result.
	maxPipelinedLines = 1024
	maxPipelinedBytes = 2 << 20

	// lineOverheadBytes approximates the bookkeeping of a line in the window.
	lineOverheadBytes = 256
	// minResentLines is the least number of lines that are resent together after a failed line.
	minResentLines = 8
	// maxQuotaWait is how long an upload resends lines while its quota admits none.
	maxQuotaWait = time.Minute
	// maxQuotaRetryDelay bounds the time in which a throttled upload does not notice a shutdown.
	maxQuotaRetryDelay = 200 * time.Millisecond
	// maxResultLogBytes holds at least 1.3 million receipts at offsets below 2^49.
	maxResultLogBytes = 16 << 20
)

// Pages and tails.
const (
	// maxPieceBytes bounds what callers append to a chunkWriter's buffer between calls of
	// writeBufferIfFull, so that the buffer never grows.
	maxPieceBytes = eventjson.MaxPieceBytes
	// smallBufferBytes needs no reservation together with maxSmallBodyBytes of events.
	smallBufferBytes  = 24 << 10
	maxSmallBodyBytes = 8<<10 - 1
	// largeBufferBytes gives writes of 128 KiB. Those of 132 KiB cost 15% more CPU; see journal/decisions/client-budgets.md.
	largeBufferBytes = 128<<10 + maxPieceBytes
	// maxWriteBytes must be accepted within writeTimeout.
	maxWriteBytes = 256 << 10
	// remainderTimeout bounds the time that a request waits for memory while it holds a page.
	remainderTimeout = 100 * time.Millisecond
	// defaultPageLimit is the documented default of the parameter limit.
	defaultPageLimit = 1000
	// keepAliveInterval is the period of the comments of a tail that waits for its start time.
	keepAliveInterval = time.Second
)
