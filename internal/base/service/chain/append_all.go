package chain

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/recycle"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Request holds the arguments of Appender.AppendInChain.
type Request struct {
	Append   event.Append
	Position Position
	Deadline time.Time
	Callback service.AppendCallback
	// Memory, unless nil, holds Append.Payload. The last appender may release it before it calls Callback, whatever the outcome.
	Memory *recycle.Buffer
}

// BulkAppender takes the appends of one read together, so that they share its locks.
type BulkAppender interface {
	// AppendAll is AppendInChain for each request in order. It may modify requests, and does not retain the slice.
	AppendAll(requests []Request)
}

// AppendAll uses appender as a BulkAppender if it is one.
func AppendAll(appender service.Appender, requests []Request) {
	if bulk, isBulk := appender.(BulkAppender); isBulk {
		bulk.AppendAll(requests)
		return
	}
	for i := range requests {
		Append(appender, requests[i].Append, requests[i].Position, requests[i].Deadline, requests[i].Callback)
	}
}
