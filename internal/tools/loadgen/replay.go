package loadgen

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// AppendSource supplies appends of the standard workload as fast as a disk can store them.
// Request IDs are unique, and contents repeat. It is safe for concurrent use.
type AppendSource struct {
	workload    workload
	contents    []event.Append
	appendCount atomic.Int64
}

// NewAppendSource returns a source whose request IDs differ from those of every Generator.
func NewAppendSource(payload Payload) (*AppendSource, error) {
	const contentCount = 1 << 15
	source := &AppendSource{workload: workload{payload: payload}} // No Generator has seed 0.
	var buffer eventBuffer
	for number := range checker.AppendNumber(contentCount) {
		content, err := event.NewAppend("unassigned", "", source.workload.generateEvents(number, &buffer)...)
		if err != nil {
			return nil, err
		}
		source.contents = append(source.contents, content)
	}
	return source, nil
}

// FillAppends overwrites appends with the next ones, of one event each.
func (s *AppendSource) FillAppends(appends []event.Append) {
	firstNumber := 1 + int(s.appendCount.Add(int64(len(appends)))) - len(appends)
	for i := range appends {
		appends[i] = s.contents[(firstNumber+i)%len(s.contents)]
		appends[i].RequestID = s.workload.formatRequestID(checker.AppendNumber(firstNumber + i))
	}
}

// ReplayPrebuiltLog reads the member at address from offset 0, until it reaches the offset at which
// the run started or ctx ends. It verifies checksums and offsets, and records nothing.
func (g *Generator) ReplayPrebuiltLog(ctx context.Context, address string) (byteCount int64, err error) {
	source := session{dialer: g.dialer, addresses: []string{address}, timeout: g.config.Timeout, buffer: make([]byte, readBufferBytes)}
	defer source.close()
	reply, err := source.sendRequest(ctx, clientproto.Request{Kind: clientproto.KindTail})
	for offset := event.Offset(0); err == nil && ctx.Err() == nil && offset < g.firstOffset; reply, err = source.receiveReply() {
		if reply.Page.From != offset {
			return byteCount, fmt.Errorf("%s sent offset %d, expected %d", address, reply.Page.From, offset)
		}
		offset, byteCount = reply.Page.NextOffset, byteCount+int64(reply.Page.CountBytes())
	}
	if ctx.Err() != nil {
		return byteCount, nil
	}
	return byteCount, err
}
