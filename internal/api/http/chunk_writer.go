package httpapi

import (
	"net/http"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/read/readbudget"
)

// chunkWriter sends a response of any size through a pooled buffer. Callers append to buffer.
type chunkWriter struct {
	response http.ResponseWriter
	buffer   []byte
	// pages, unless nil, holds the page that is being sent.
	pages *readbudget.Reader
	// err is the first failed write. Later ones are skipped.
	err error
}

var chunkWriterPools = map[int]*sync.Pool{smallBufferBytes: {}, largeBufferBytes: {}}

// selectBufferBytes returns the buffer size for a response that encodes contentBytes.
func selectBufferBytes(contentBytes int) int {
	if contentBytes <= maxSmallBodyBytes {
		return smallBufferBytes
	}
	return largeBufferBytes
}

// writeChunks calls produce, which encodes contentBytes, and sends what it left in the buffer.
func writeChunks(response http.ResponseWriter, pages *readbudget.Reader, contentBytes int, produce func(*chunkWriter) error) error {
	bufferBytes := selectBufferBytes(contentBytes)
	writer, isPooled := chunkWriterPools[bufferBytes].Get().(*chunkWriter)
	if !isPooled {
		writer = &chunkWriter{buffer: make([]byte, 0, bufferBytes)}
	}
	writer.response, writer.pages = response, pages
	err := produce(writer)
	if err == nil {
		err = writer.writeBuffer()
	}
	if *writer = (chunkWriter{buffer: writer.buffer[:0]}); cap(writer.buffer) == bufferBytes {
		chunkWriterPools[bufferBytes].Put(writer)
	}
	return err
}

func (w *chunkWriter) writeBufferIfFull() error {
	if cap(w.buffer)-len(w.buffer) >= maxPieceBytes {
		return w.err
	}
	return w.writeBuffer()
}

func (w *chunkWriter) writeBuffer() error {
	for chunk := range slices.Chunk(w.buffer, maxWriteBytes) {
		if w.err != nil {
			break
		}
		extendWriteDeadline(w.response)
		if _, w.err = w.response.Write(chunk); w.pages != nil {
			w.pages.RecordProgress(len(chunk))
		}
	}
	w.buffer = w.buffer[:0]
	return w.err
}
