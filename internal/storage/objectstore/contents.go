package objectstore

import (
	"encoding/base64"
	"hash"
	"io"
	"net"
	"slices"
)

// Contents is an object in memory.
type Contents struct {
	// Parts are concatenated.
	Parts [][]byte
	// LimitRate, unless nil, wraps the reader that the upload consumes.
	LimitRate func(io.Reader) io.Reader
}

// NewTextContents returns the Contents of a small object.
func NewTextContents(text string) Contents { return Contents{Parts: [][]byte{[]byte(text)}} }

// NewReader returns a reader of all parts.
func (c Contents) NewReader() io.Reader {
	parts := net.Buffers(slices.Clone(c.Parts))
	if c.LimitRate == nil {
		return &parts
	}
	return c.LimitRate(&parts)
}

func (c Contents) countBytes() (size int64) {
	for _, part := range c.Parts {
		size += int64(len(part))
	}
	return size
}

// computeDigest returns the value of a header with a checksum.
func (c Contents) computeDigest(hash hash.Hash) string {
	for _, part := range c.Parts {
		hash.Write(part)
	}
	return base64.StdEncoding.EncodeToString(hash.Sum(nil))
}
