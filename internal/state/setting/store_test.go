package setting

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

type fakeState map[string][]byte

func (s fakeState) ListState(context.Context, string) (entries []service.StateEntry, _ error) {
	for key, value := range s {
		entries = append(entries, service.StateEntry{Key: key, Value: value})
	}
	return entries, nil
}

func (s fakeState) WriteWithTicket(_ context.Context, write service.StateWrite, _ event.IdempotencyToken) (event.Index, error) {
	if s[write.Key] = write.Value; write.Value == nil {
		delete(s, write.Key)
	}
	return 0, nil
}

func newStore(state fakeState, role service.Role, level wire.FeatureLevel) Store {
	return Store{State: state, Role: role, GetFeatureLevel: func() wire.FeatureLevel { return level }}
}

func TestSettingIsStoredInCanonicalForm(t *testing.T) {
	state := fakeState{}
	store := newStore(state, service.RoleVoter, wire.FeatureLevel4)
	for _, test := range []struct{ value, expected string }{{" b , a ", "b,a"}, {"", ""}} {
		stored, err := store.SetSetting(t.Context(), LeaderZones, test.value, event.IdempotencyToken{})
		listed, _ := store.ListSettings(t.Context())
		if err != nil || stored.Value != test.expected || !slices.Contains(listed, stored) {
			t.Errorf("setting %q returned %+v and %v, and the list is %+v", test.value, stored, err, listed)
		}
	}
	if len(state) != 0 {
		t.Errorf("the default value is stored: %q", state)
	}
}

func TestRefusedSettingIsNotStored(t *testing.T) {
	for _, test := range []struct {
		role                service.Role
		level               wire.FeatureLevel
		name, value, detail string
		code                error
	}{
		{service.RoleVoter, wire.FeatureLevel4, "leader-zone", "a", `"leader-zones"`, problem.NotFound},
		{service.RoleVoter, wire.FeatureLevel4, LeaderZones, "a,,b", "a zone is", problem.InvalidRequest},
		{service.RoleVoter, wire.FeatureLevel4, LeaderZones, "a,b,a", "twice", problem.InvalidRequest},
		{service.RoleVoter, wire.FeatureLevel4, LeaderZones, "a,b,c,d,e,f", "more than 5", problem.InvalidRequest},
		{service.RoleGateway, wire.FeatureLevel4, LeaderZones, "a", "to a voter", problem.InvalidRequest},
		{service.RoleVoter, wire.FeatureLevel3, LeaderZones, "a", "feature level 4", problem.InvalidRequest},
	} {
		state := fakeState{}
		_, err := newStore(state, test.role, test.level).SetSetting(t.Context(), test.name, test.value, event.IdempotencyToken{})
		if !errors.Is(err, test.code) || !strings.Contains(err.Error(), test.detail) || len(state) != 0 {
			t.Errorf("%+v returned %v and stored %q", test, err, state)
		}
	}
}

func TestDefinitionsAreSortedAndHaveCanonicalDefaults(t *testing.T) {
	if !slices.IsSortedFunc(definitions, func(a, b definition) int { return strings.Compare(a.name, b.name) }) {
		t.Error("definitions is not sorted by name")
	}
	for _, defined := range definitions {
		if value, err := defined.normalize(defined.defaultValue); err != nil || value != defined.defaultValue {
			t.Errorf("the default of %s is normalized to %q and %v", defined.name, value, err)
		}
	}
}
