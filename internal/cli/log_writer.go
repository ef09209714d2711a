package cli

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

// logWriter queues log records, so that a stalled disk or pipe never delays a heartbeat.
// It drops records while its queue is full, and then logs their count.
type logWriter struct {
	output io.Writer
	isJSON bool

	mutex        sync.Mutex
	queue        []byte
	droppedCount int
	// drained is non-nil while a goroutine writes the queue, and is closed when it has finished.
	drained chan struct{}
}

// Write takes one whole record. It never blocks and never fails.
func (w *logWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue)+len(record) > maxQueuedLogBytes {
		w.droppedCount++
	} else {
		w.queue = append(w.queue, record...)
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(record), nil
}

func (w *logWriter) drainQueue() {
	for records := w.takeRecords(); len(records) > 0; records = w.takeRecords() {
		_, _ = w.output.Write(records) // There is nowhere to report a failure of the log.
	}
}

// takeRecords empties the queue. After an empty result, the calling goroutine must exit.
func (w *logWriter) takeRecords() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	records := bytes.NewBuffer(w.queue)
	if w.droppedCount > 0 {
		newLogger(records, slog.LevelWarn, w.isJSON).Warn("the log's output is too slow, so records were dropped", "dropped_count", w.droppedCount)
	}
	w.queue, w.droppedCount = nil, 0
	if records.Len() == 0 {
		close(w.drained)
		w.drained = nil
	}
	return records.Bytes()
}

// flush waits until the queue is written, for at most logFlushTimeout.
func (w *logWriter) flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}

func newLogger(output io.Writer, level slog.Level, isJSON bool) *slog.Logger {
	if isJSON {
		return slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level}))
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: level}))
}
