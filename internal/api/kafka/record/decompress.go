package kafkarecord

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	codecNone = iota
	codecGzip
	codecSnappy
	codecLZ4
	codecZstd
)

// maxZstdWindowBytes is the window of level 19, which a stream declares whatever its size.
const maxZstdWindowBytes = 8 << 20

var errOutputTooLarge = fmt.Errorf("the batch decompresses to over %d bytes; lower the producer's batch size: %w", MaxBatchBytes, kerr.MessageTooLarge)

// decompressor bounds its output, whatever size its input claims.
type decompressor struct {
	output []byte
	gzip   gzip.Reader
	lz4    *lz4.Reader
	zstd   *zstd.Decoder
}

var decompressors = sync.Pool{New: func() any {
	// The constructor fails only for invalid options.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxZstdWindowBytes))
	return &decompressor{output: make([]byte, 0, MaxBatchBytes/16), lz4: lz4.NewReader(nil), zstd: decoder}
}}

// decompress returns bytes that are valid until the next call.
func (d *decompressor) decompress(codec int16, input []byte) ([]byte, error) {
	output, err := d.fillOutput(codec, input)
	isFull := errors.Is(err, io.ErrShortBuffer) || errors.Is(err, xerial.ErrDstTooSmall)
	switch {
	case isFull && cap(d.output) < MaxBatchBytes:
		d.output = make([]byte, 0, 4*cap(d.output))
		return d.decompress(codec, input)
	case isFull || len(output) > MaxBatchBytes || errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return nil, errOutputTooLarge
	case err != nil:
		return nil, fmt.Errorf("cannot decompress the batch with codec %d (%w): %w", codec, err, kerr.InvalidRecord)
	}
	return output, nil
}

func (d *decompressor) fillOutput(codec int16, input []byte) ([]byte, error) {
	switch codec {
	case codecGzip:
		if err := d.gzip.Reset(bytes.NewReader(input)); err != nil {
			return nil, err
		}
		return d.readStream(&d.gzip)
	case codecSnappy:
		return xerial.DecodeCapped(d.output, input)
	case codecLZ4:
		d.lz4.Reset(bytes.NewReader(input))
		return d.readStream(d.lz4)
	case codecZstd:
		// DecodeAll would grow the output by itself, in steps that allocate several times the limit.
		if err := d.zstd.Reset(bytes.NewReader(input)); err != nil {
			return nil, err
		}
		return d.readStream(d.zstd)
	}
	return nil, kerr.UnsupportedCompressionType
}

func (d *decompressor) readStream(stream io.Reader) ([]byte, error) {
	for output := d.output; len(output) < cap(output); {
		byteCount, err := stream.Read(output[len(output):cap(output)])
		if output = output[:len(output)+byteCount]; errors.Is(err, io.EOF) {
			return output, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, io.ErrShortBuffer
}
