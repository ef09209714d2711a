package httpapi

import (
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
)

func loadOpenAPI(t *testing.T) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return document
}

func expectDocumented(t *testing.T, subject string, documented, actual []string) {
	t.Helper()
	documented, actual = slices.Sorted(slices.Values(documented)), slices.Sorted(slices.Values(actual))
	if !slices.Equal(documented, actual) {
		t.Errorf("%s: openapi.yaml has\n%q, and the server has\n%q", subject, documented, actual)
	}
}

func (r *route) mapEndpointsByMethod() map[string]endpoint {
	endpoints := map[string]endpoint{http.MethodGet: r.get, http.MethodPost: r.post, http.MethodPut: r.put, http.MethodDelete: r.delete}
	maps.DeleteFunc(endpoints, func(_ string, candidate endpoint) bool { return candidate.serve == nil })
	return endpoints
}

func TestOpenAPIHasEveryRouteAndParameter(t *testing.T) {
	var prefixes []string
	for path, item := range loadOpenAPI(t).Paths.Map() {
		prefix, _, _ := strings.Cut(path, "{")
		if prefixes = append(prefixes, prefix); routes[prefix] == nil {
			continue
		}
		endpoints := routes[prefix].mapEndpointsByMethod()
		expectDocumented(t, path, slices.Collect(maps.Keys(item.Operations())), slices.Collect(maps.Keys(endpoints)))
		for method, operation := range item.Operations() {
			var names []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery {
					names = append(names, parameter.Value.Name)
				}
			}
			expectDocumented(t, method+" "+path, names, endpoints[method].parameters)
			if isPublic := getRequiredScope(&http.Request{Method: method}, routes[prefix]) == auth.ScopePublic; isPublic != (operation.Security != nil) {
				t.Errorf("%s %s has the security %v, and isPublic is %t", method, path, operation.Security, isPublic)
			}
		}
	}
	expectDocumented(t, "paths", prefixes, slices.Collect(maps.Keys(routes)))
}

// A healthy cluster omits many of these fields, so responses alone do not show them.
func TestOpenAPIHasEveryFieldAndErrorCode(t *testing.T) {
	schemas := loadOpenAPI(t).Components.Schemas
	for name, body := range map[string]any{
		"ReplicaReport": service.ReplicaReport{}, "Member": service.Member{}, "ElectionReport": service.ElectionReport{}, "Topic": service.Topic{}, "CursorWrite": cursorBody{},
		"AssignRequest": assignmentBody{}, "AssignProgress": service.AssignProgress{},
	} {
		expectFieldsDocumented(t, name, schemas[name].Value, reflect.TypeOf(body))
	}
	var documentedCodes, codes []string
	for _, code := range schemas["Problem"].Value.Properties["code"].Value.Enum {
		documentedCodes = append(documentedCodes, code.(string))
	}
	for code := range statusCodes {
		codes = append(codes, string(code))
	}
	expectDocumented(t, "Problem.code", documentedCodes, codes)
}

func expectFieldsDocumented(t *testing.T, path string, schema *openapi3.Schema, goType reflect.Type) {
	switch {
	case len(schema.AllOf) == 1:
		expectFieldsDocumented(t, path, schema.AllOf[0].Value, goType)
	case goType.Kind() == reflect.Pointer:
		expectFieldsDocumented(t, path, schema, goType.Elem())
	case goType.Kind() == reflect.Slice:
		expectFieldsDocumented(t, path, schema.Items.Value, goType.Elem())
	case goType.Kind() == reflect.Struct:
		var names []string
		for _, field := range reflect.VisibleFields(goType) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if name != "" && name != "-" {
				names = append(names, name)
			}
			if property := schema.Properties[name]; property != nil {
				expectFieldsDocumented(t, path+"."+name, property.Value, field.Type)
			}
		}
		expectDocumented(t, path, slices.Collect(maps.Keys(schema.Properties)), names)
	}
}
