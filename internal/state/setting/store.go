package setting

import (
	"context"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// State is the part of logstate.Client that a Store uses.
type State interface {
	ListState(ctx context.Context, prefix string) ([]service.StateEntry, error)
	WriteWithTicket(ctx context.Context, write service.StateWrite, clientTicket event.IdempotencyToken) (event.Index, error)
}

// Store implements service.SettingStore.
type Store struct {
	State           State
	Role            service.Role
	GetFeatureLevel func() wire.FeatureLevel
}

// ListSettings implements service.SettingStore.
func (s Store) ListSettings(ctx context.Context) ([]service.Setting, error) {
	entries, err := s.State.ListState(ctx, logstate.SettingPrefix)
	if err != nil {
		return nil, err
	}
	return describeAll(func(key string) (service.StateEntry, bool) {
		if index := slices.IndexFunc(entries, func(entry service.StateEntry) bool { return entry.Key == key }); index >= 0 {
			return entries[index], true
		}
		return service.StateEntry{}, false
	}), nil
}

// SetSetting implements service.SettingStore.
func (s Store) SetSetting(ctx context.Context, name, value string, ticket event.IdempotencyToken) (service.Setting, error) {
	defined, err := findDefinition(name)
	if err != nil {
		return service.Setting{}, err
	}
	if value, err = defined.normalize(strings.TrimSpace(value)); err != nil {
		return service.Setting{}, problem.Errorf(problem.InvalidRequest, "the value of %s is invalid: %v", name, err)
	}
	if s.Role != service.RoleVoter {
		return service.Setting{}, problem.Errorf(problem.InvalidRequest, "this member is a %s; send the setting to a voter", s.Role)
	}
	if s.GetFeatureLevel() < wire.FeatureLevel4 {
		return service.Setting{}, problem.Errorf(problem.InvalidRequest, "settings need feature level 4; upgrade the members that `quorlog status` names")
	}
	var stored []byte // Nil deletes the key, so that the default is not stored.
	if value != defined.defaultValue {
		stored = append([]byte{}, value...)
	}
	_, err = s.State.WriteWithTicket(ctx, service.StateWrite{Key: logstate.SettingPrefix + name, Value: stored}, ticket)
	return defined.describe(value), err
}

// ListLocal returns the settings in a voter's own copy of the state, which may be stale.
func ListLocal(replica *logstate.Replica) []service.Setting { return describeAll(replica.Get) }

// GetLocalValue returns the value of a defined setting in a voter's own copy of the state, which may be stale.
func GetLocalValue(replica *logstate.Replica, name string) string {
	defined, _ := findDefinition(name)
	return defined.getValue(replica.Get)
}

func findDefinition(name string) (definition, error) {
	var names []string
	for _, defined := range definitions {
		if defined.name == name {
			return defined, nil
		}
		names = append(names, defined.name)
	}
	return definition{}, problem.Errorf(problem.NotFound, "the setting %.100q does not exist; use one of %q", name, names)
}

func describeAll(getEntry func(key string) (service.StateEntry, bool)) (settings []service.Setting) {
	for _, defined := range definitions {
		settings = append(settings, defined.describe(defined.getValue(getEntry)))
	}
	return settings
}

func (d definition) getValue(getEntry func(key string) (service.StateEntry, bool)) string {
	if entry, exists := getEntry(logstate.SettingPrefix + d.name); exists {
		return string(entry.Value)
	}
	return d.defaultValue
}

func (d definition) describe(value string) service.Setting {
	return service.Setting{Name: d.name, Value: value, Default: d.defaultValue, Description: d.description}
}
