package httpapi

import (
	"net/http"
	"slices"
	"sync"
)

// chunkBytes is the size from which a large response is written out.
const chunkBytes = 128 << 10

// chunkWriter sends a response of any size through a pooled buffer. Callers append to buffer.
type chunkWriter struct {
	response http.ResponseWriter
	buffer   []byte
}

var chunkWriterPool = sync.Pool{New: func() any { return new(chunkWriter) }}

// writeChunks calls produce, and sends what it left in the buffer.
func writeChunks(response http.ResponseWriter, produce func(*chunkWriter) error) error {
	writer := chunkWriterPool.Get().(*chunkWriter)
	writer.response = response
	err := produce(writer)
	if err == nil {
		err = writer.writeBuffer()
	}
	writer.response, writer.buffer = nil, writer.buffer[:0]
	chunkWriterPool.Put(writer)
	return err
}

func (w *chunkWriter) writeBufferIfFull() error {
	if len(w.buffer) < chunkBytes {
		return nil
	}
	return w.writeBuffer()
}

func (w *chunkWriter) writeBuffer() error {
	for chunk := range slices.Chunk(w.buffer, 2*chunkBytes) {
		extendWriteDeadline(w.response)
		if _, err := w.response.Write(chunk); err != nil {
			return err
		}
	}
	w.buffer = w.buffer[:0]
	return nil
}
