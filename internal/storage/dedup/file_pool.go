package dedup

import (
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// filePool keeps run files open between lookups, which saves 7 µs a read. See journal/measurements/soak.md.
type filePool struct {
	// mutex is never held during I/O.
	mutex sync.Mutex
	// idle has the most recently used file last.
	idle []pooledFile
}

type pooledFile struct {
	vfs.File
	run *run
}

// takeFile returns a file that uses the page cache, which helps while the index is small.
func (p *filePool) takeFile(source *run) (pooledFile, error) {
	p.mutex.Lock()
	for i, candidate := range slices.Backward(p.idle) {
		if candidate.run == source {
			p.idle = slices.Delete(p.idle, i, i+1)
			p.mutex.Unlock()
			return candidate, nil
		}
	}
	p.mutex.Unlock()
	file, err := source.openFile()
	if err == nil {
		_ = file.DisableReadahead() // Advisory: a lookup needs one page.
	}
	return pooledFile{File: file, run: source}, err
}

func (p *filePool) putFile(added pooledFile) {
	p.mutex.Lock()
	p.idle = append(p.idle, added)
	p.mutex.Unlock()
	p.closeOldFiles(maxIdleFileCount)
}

func (p *filePool) closeOldFiles(retainedCount int) {
	p.mutex.Lock()
	removed := slices.Clone(p.idle[:max(0, len(p.idle)-retainedCount)])
	p.idle = slices.Delete(p.idle, 0, len(removed))
	p.mutex.Unlock()
	for _, file := range removed {
		_ = file.Close() // It is read-only.
	}
}

// CloseIdleFiles closes the files that lookups have left open. Call it periodically, because a
// lookup that overlaps a merge can leave a removed file, which holds its disk space.
func (x *Index) CloseIdleFiles() { x.lookupFiles.closeOldFiles(0) }
