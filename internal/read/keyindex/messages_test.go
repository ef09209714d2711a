package keyindex

import (
	"reflect"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func FuzzDecodeMessages(f *testing.F) {
	request := newLookupRequest(event.LogPosition{Index: 3, Checksum: 4, EndOffset: 100}, entry{hash: 5, offset: 6}, 2)
	f.Add(request.encode())
	f.Add(result{offsets: []event.Offset{6, 99}, end: 100}.encode())
	f.Add(result{offsets: []event.Offset{7, 7}, end: 100}.encode())
	f.Add(result{offsets: []event.Offset{5}, end: 101}.encode())
	f.Add(pageSpan{fileID{runID{offsetRange{64, 6}, 7}, fileFences}, 1, 2}.encode())
	f.Add(pageSpan{fileID{kind: fileKindCount}, 1, 2}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeLookupRequest(payload); err == nil && (decoded.limit < 1 || decoded.limit > maxCandidates) {
			t.Errorf("the limit is %d", decoded.limit)
		}
		if decoded, err := decodeResult(request.query, payload); err == nil {
			bounds := slices.Concat([]event.Offset{request.start.offset - 1}, decoded.offsets, []event.Offset{decoded.end, request.end + 1})
			if !slices.Equal(bounds, slices.Compact(slices.Sorted(slices.Values(bounds)))) {
				t.Errorf("the result %+v does not ascend within its query", decoded)
			}
		}
		if span, remainder, err := decodePageSpan(payload, transferPages); err == nil && !reflect.DeepEqual(append(span.encode(), remainder...), payload) {
			t.Errorf("%d pages of %s do not encode to their payload", span.count, span.file)
		}
	})
}

func TestVoterStoresNoChunkThatFailsVerification(t *testing.T) {
	archive := newTestArchive(t)
	server := NewArchiveServer(archive)
	index, _ := buildRun(t, buildBatches(t, 3))
	file := fileID{index.store.listRuns()[0].runID, fileEntries}
	pages, err := index.store.readPages(pageSpan{file, 0, 2})
	requireNoError(t, err)
	for name, payload := range map[string][]byte{
		"another file":    append(pageSpan{fileID{file.run, fileFences}, 0, 2}.encode(), pages...),
		"too few pages":   append(pageSpan{file, 0, 3}.encode(), pages...),
		"inside of chunk": append(pageSpan{file, 1, 1}.encode(), pages[index.pageBytes:]...),
	} {
		if server.serveWrite(t.Context(), payload) == nil {
			t.Errorf("%s: the write succeeded", name)
		}
	}
	requireNoError(t, archive.ListKeys(t.Context(), "", func(key string) { t.Errorf("the archive has %s", key) }))
	requireNoError(t, server.serveWrite(t.Context(), append(pageSpan{file, 0, 2}.encode(), pages...)))
}
