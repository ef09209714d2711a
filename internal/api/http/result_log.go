package httpapi

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// resultLog holds the results of one request in memory, compactly. Equal consecutive results form a run:
//
//	result count uvarint | is failure bool | problem.Error or event.Receipt
//
// Once the log is full, every further line gets the same refusal, which takes no memory.
type resultLog struct {
	encoder wire.Encoder
	// last and lastCount are the newest run, which is not encoded yet.
	last      appendResult
	lastCount uint64
}

func (l *resultLog) isEmpty() bool { return l.lastCount == 0 }

func (l *resultLog) countBytes() int { return len(l.encoder.Buffer) }

func (l *resultLog) isFull() bool { return l.countBytes() >= maxResultLogBytes }

func (l *resultLog) addResult(result appendResult) {
	isRepeat := result == l.last || result.failure != nil && l.last.failure != nil && *result.failure == *l.last.failure
	if !isRepeat {
		l.encodeLastRun()
		l.last, l.lastCount = result, 0
	}
	l.lastCount++
}

func (l *resultLog) encodeLastRun() {
	l.encoder.PutUvarint(l.lastCount)
	l.encoder.PutBool(l.last.failure != nil)
	if l.last.failure != nil {
		l.last.failure.Encode(&l.encoder)
	} else {
		l.last.receipt.Encode(&l.encoder)
	}
}

// writeLines writes one line of JSON for each result. The log cannot be used afterwards.
func (l *resultLog) writeLines(writer *chunkWriter) error {
	l.encodeLastRun()
	var line []byte
	for decoder := wire.NewDecoder(l.encoder.Buffer); decoder.Len() > 0; {
		resultCount := decoder.ReadUvarint()
		if decoder.ReadBool() {
			failure := problem.Decode(decoder)
			line = appendProblem(line[:0], getStatusCode(failure.Code), failure)
		} else {
			line = appendReceipt(line[:0], event.DecodeReceipt(decoder), true)
		}
		for range resultCount {
			writer.buffer = append(writer.buffer, line...)
			if err := writer.writeBufferIfFull(); err != nil {
				return err
			}
		}
	}
	return nil
}
