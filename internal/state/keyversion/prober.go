package keyversion

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Prober finds keys in runs, and keeps those open for its next call. The zero value is ready. It is not safe for concurrent use.
type Prober struct {
	runs   []Run
	opened []*openRun
	page   [PageBytes]byte
}

// Find returns the highest version of key in runs, or the zero value. Its error is a *ReadError.
func (p *Prober) Find(ctx context.Context, runs []Run, key string) (newest service.KeyVersion, err error) {
	if !slices.EqualFunc(p.runs, runs, func(a, b Run) bool { return a.ID == b.ID }) {
		p.Close()
	}
	p.runs = runs
	hash := hashKey([]byte(key))
	for index, run := range runs {
		if index == len(p.opened) {
			opened, err := run.open(ctx)
			if err != nil {
				return service.KeyVersion{}, err
			}
			p.opened = append(p.opened, opened)
		}
		found, err := p.opened[index].find(key, hash, p.page[:])
		if err != nil {
			p.Close()
			return service.KeyVersion{}, err
		} else if found.Version > newest.Version {
			newest = found
		}
	}
	return newest, nil
}

// Close releases the open runs. The Prober stays usable.
func (p *Prober) Close() {
	for _, opened := range p.opened {
		opened.reader.Close()
	}
	p.runs, p.opened = nil, nil
}
