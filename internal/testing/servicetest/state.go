package servicetest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// State is an in-memory replicated state. It is safe for concurrent use.
type State struct {
	maxKeyCount int

	mutex   sync.Mutex
	version event.Index
	entries map[string]service.StateEntry
}

// NewState returns a State that refuses keys beyond maxKeyCount with problem.TooLarge.
func NewState(maxKeyCount int) *State {
	return &State{maxKeyCount: maxKeyCount, entries: map[string]service.StateEntry{}}
}

// GetEntry returns problem.NotFound for an absent key.
func (s *State) GetEntry(_ context.Context, key string) (service.StateEntry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry, exists := s.entries[key]; exists {
		return entry, nil
	}
	return service.StateEntry{}, problem.NotFound
}

// GetWholeEntry is GetEntry, which omits no attachment here.
func (s *State) GetWholeEntry(ctx context.Context, key string) (service.StateEntry, error) {
	return s.GetEntry(ctx, key)
}

// ListState returns the entries whose keys start with prefix, sorted by key.
func (s *State) ListState(_ context.Context, prefix string) (entries []service.StateEntry, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(s.entries)) {
		if strings.HasPrefix(key, prefix) {
			entries = append(entries, s.entries[key])
		}
	}
	return entries, nil
}

// WriteState returns the key's new version, or problem.VersionConflict.
func (s *State) WriteState(_ context.Context, write service.StateWrite) (event.Index, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version++
	switch _, exists := s.entries[write.Key]; {
	case s.entries[write.Condition.Key].Version != write.Condition.Version:
		return 0, problem.VersionConflict
	case write.Value == nil:
		delete(s.entries, write.Key)
	case !exists && len(s.entries) == s.maxKeyCount:
		return 0, problem.TooLarge
	default:
		s.entries[write.Key] = service.StateEntry{Key: write.Key, Value: write.Value, Version: s.version}
	}
	return s.version, nil
}
