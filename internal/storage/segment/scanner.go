package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// scanner iterates over the intact records of a segment between position and limit.
type scanner struct {
	reader          *fileReader
	position, limit int64
	// window holds the bytes from position that were already read. It is never overwritten,
	// so batches may alias it.
	window []byte
	// salt is that of the last record, or else of the header.
	salt    uint64
	hasSalt bool
}

func newFileScanner(reader *fileReader) *scanner {
	return &scanner{reader: reader, position: headerBytes, limit: reader.size}
}

// fillWindow reads up to readBytes unless the window already has requiredBytes.
func (s *scanner) fillWindow(requiredBytes int, readBytes int64) (err error) {
	if len(s.window) < requiredBytes {
		s.window, err = s.reader.readRange(s.position, min(max(int64(requiredBytes), readBytes), s.limit-s.position))
	}
	return err
}

func (s *scanner) skipBytes(count int) {
	s.window, s.position = s.window[count:], s.position+int64(count)
}

func (s *scanner) acceptsSalt(salt uint64) bool { return !s.hasSalt || salt == s.salt }

// takeBufferedRecord returns the record at position if it is intact and entirely in the window.
func (s *scanner) takeBufferedRecord() (record, bool) {
	current, isValid := parseRecord(s.window, s.position)
	if !isValid || !s.acceptsSalt(current.salt) {
		return record{}, false
	}
	s.salt, s.hasSalt = current.salt, true
	s.skipBytes(int(getRecordBytes(current.batch)))
	return current, true
}

// readRecord returns the next intact record, skipping bad bytes, or io.EOF.
func (s *scanner) readRecord() (record, error) {
	for {
		if err := s.fillWindow(minRecordBytes, scanChunkBytes); err != nil {
			return record{}, err
		}
		if len(s.window) < minRecordBytes {
			return record{}, io.EOF
		}
		length, err := parseRecordLength(s.window, s.position)
		// Skipped as bad bytes, a later release's acknowledged batches would be truncated as a torn write.
		if errors.Is(err, wire.ErrUnsupportedFormat) && s.acceptsSalt(binary.LittleEndian.Uint64(s.window[recordSaltField:])) {
			return record{}, err
		}
		if err == nil {
			if err := s.fillWindow(length, scanChunkBytes); err != nil {
				return record{}, err
			}
			if current, isValid := s.takeBufferedRecord(); isValid {
				return current, nil
			}
		}
		if err := s.skipToMagic(); err != nil {
			return record{}, err
		}
	}
}

// skipToMagic advances to the next position in the window at which a record could start.
func (s *scanner) skipToMagic() error {
	if s.reader.isCache {
		return io.EOF
	}
	if distance := bytes.Index(s.window[1:], []byte(recordMagic)); distance >= 0 {
		s.skipBytes(1 + distance)
	} else {
		s.skipBytes(len(s.window) - len(recordMagic) + 1)
	}
	if s.hasSalt {
		return nil
	}
	fileHeader, err := s.reader.readHeader()
	s.salt, s.hasSalt = fileHeader.salt, fileHeader.isIntact
	return err
}
