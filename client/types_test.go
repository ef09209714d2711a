package client

import (
	"reflect"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A type that is declared as an alias of a struct literal is identical to its internal counterpart.
var (
	_ *service.TrimResult     = (*TrimResult)(nil)
	_ *service.AssignProgress = (*AssignProgress)(nil)
	_ *service.ElectionReport = (*ElectionReport)(nil)
	_ *service.Writer         = (*Writer)(nil)
)

// describeFields returns the name, type name and tag of each field of value, except those in omittedNames.
func describeFields(value any, omittedNames ...string) (descriptions []string) {
	for field := range reflect.TypeOf(value).Fields() {
		if !slices.Contains(omittedNames, field.Name) {
			descriptions = append(descriptions, field.Name+" "+field.Type.Kind().String()+" "+field.Type.Name()+" "+string(field.Tag))
		}
	}
	return descriptions
}

// The compiler checks the other types, because the client converts them whole.
func TestPublicTypesHaveAllFieldsExceptInternalOnes(t *testing.T) {
	for _, test := range []struct {
		public, internal any
		internalNames    []string
	}{
		{Record{}, event.Record{}, nil},
		{ReadRequest{}, service.ReadRequest{}, []string{"OmitsEvents"}},
		{Cursor{}, service.Cursor{}, []string{"KafkaMetadata", "IsPassed", "PassEndOffset", "PassIndex", "IsMovedByAppend", "IsRewound"}},
		{CursorStatus{}, service.CursorStatus{}, nil},
		{Topic{}, service.Topic{}, []string{"KafkaConfigs"}},
		{Status{}, service.Status{}, []string{"Origin"}},
	} {
		if actual, expected := describeFields(test.public), describeFields(test.internal, test.internalNames...); !slices.Equal(actual, expected) {
			t.Errorf("%T has the fields\n%q, expected those of %T:\n%q", test.public, actual, test.internal, expected)
		}
	}
}
