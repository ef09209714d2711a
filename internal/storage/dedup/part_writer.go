package dedup

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

const partBytes = partPages * pageBytes

// uploadGroup uploads the objects of one archived run. After the first failure, every write fails.
type uploadGroup struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	store   ObjectStore
	uploads errgroup.Group
}

func startUploads(ctx context.Context, store ObjectStore) *uploadGroup {
	g := &uploadGroup{store: store}
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	g.uploads.SetLimit(maxPartUploads)
	return g
}

func (g *uploadGroup) startUpload(key string, contents []byte) {
	g.uploads.Go(func() error {
		if g.ctx.Err() != nil {
			return nil
		}
		if err := g.store.WriteObject(g.ctx, key, contents); err != nil {
			g.cancel(err)
		}
		return nil
	})
}

// finish uploads the last part of each writer, and returns the first error of any write or upload.
func (g *uploadGroup) finish(writers ...*partWriter) error {
	defer g.cancel(nil)
	for _, writer := range writers {
		for number, last := range writer.parts {
			g.startUpload(writer.stream.getKey(number), last.contents)
		}
	}
	_ = g.uploads.Wait() // The context has the error.
	return context.Cause(g.ctx)
}

func (g *uploadGroup) abort(cause error) error {
	g.cancel(cause)
	return g.finish()
}

// partWriter is an io.WriterAt whose bytes are each written once. It uploads a part as soon as that is complete,
// so it holds at most two parts for each sequence of consecutive writes.
type partWriter struct {
	group  *uploadGroup
	stream pageStream
	parts  map[int]*incompletePart
}

type incompletePart struct {
	contents     []byte
	writtenBytes int
}

func (g *uploadGroup) newPartWriter(stream pageStream) *partWriter {
	return &partWriter{group: g, stream: stream, parts: map[int]*incompletePart{}}
}

func (w *partWriter) WriteAt(data []byte, offset int64) (int, error) {
	for position, remaining := int(offset), data; len(remaining) > 0; {
		number, start := position/partBytes, position%partBytes
		end := min(start+len(remaining), partBytes)
		part := cmp.Or(w.parts[number], &incompletePart{})
		if w.parts[number] = part; end > len(part.contents) {
			part.contents = slices.Grow(part.contents, end-len(part.contents))[:end]
		}
		length := copy(part.contents[start:end], remaining)
		if position, remaining, part.writtenBytes = position+length, remaining[length:], part.writtenBytes+length; part.writtenBytes == partBytes {
			delete(w.parts, number)
			w.group.startUpload(w.stream.getKey(number), part.contents)
		}
	}
	return len(data), context.Cause(w.group.ctx)
}
