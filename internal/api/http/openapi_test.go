package httpapi

import (
	"maps"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
)

// openAPIDocument has the parts that these tests compare with the code. The end-to-end tests validate the whole document.
type openAPIDocument struct {
	// Paths is indexed by path, and then by a method in lower case or "parameters".
	Paths      map[string]map[string]yaml.Node
	Components struct {
		Parameters map[string]openAPIParameter
		Schemas    map[string]*openAPISchema
	}
}

type openAPIOperation struct {
	Parameters []openAPIParameter
	Security   *[]any
}

type openAPIParameter struct {
	Reference string `yaml:"$ref"`
	Name, In  string
}

type openAPISchema struct {
	Reference  string           `yaml:"$ref"`
	AllOf      []*openAPISchema `yaml:"allOf"`
	Items      *openAPISchema
	Properties map[string]*openAPISchema
	Enum       []string
}

func loadOpenAPI(t *testing.T) (document openAPIDocument) {
	content, err := os.ReadFile("../../../docs/openapi.yaml")
	if err == nil {
		err = yaml.Unmarshal(content, &document)
	}
	if err != nil {
		t.Fatal(err)
	}
	return document
}

func (d openAPIDocument) mapOperationsByMethod(t *testing.T, path string) map[string]openAPIOperation {
	operations := map[string]openAPIOperation{}
	for key, node := range d.Paths[path] {
		if key == "parameters" {
			continue
		}
		var operation openAPIOperation
		if err := node.Decode(&operation); err != nil {
			t.Fatal(err)
		}
		operations[strings.ToUpper(key)] = operation
	}
	return operations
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
	document := loadOpenAPI(t)
	for path := range document.Paths {
		prefix, _, _ := strings.Cut(path, "{")
		if prefixes = append(prefixes, prefix); routes[prefix] == nil {
			continue
		}
		endpoints, operations := routes[prefix].mapEndpointsByMethod(), document.mapOperationsByMethod(t, path)
		expectDocumented(t, path, slices.Collect(maps.Keys(operations)), slices.Collect(maps.Keys(endpoints)))
		for method, operation := range operations {
			var names []string
			for _, parameter := range operation.Parameters {
				if name, isReference := strings.CutPrefix(parameter.Reference, "#/components/parameters/"); isReference {
					parameter = document.Components.Parameters[name]
				}
				if parameter.In == "query" {
					names = append(names, parameter.Name)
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
	document := loadOpenAPI(t)
	schemas := document.Components.Schemas
	for name, body := range map[string]any{
		"ReplicaReport": service.ReplicaReport{}, "Member": service.Member{}, "ElectionReport": service.ElectionReport{}, "Topic": service.Topic{}, "CursorWrite": cursorBody{},
		"AssignRequest": assignmentBody{}, "AssignProgress": service.AssignProgress{},
	} {
		document.expectFieldsDocumented(t, name, schemas[name], reflect.TypeOf(body))
	}
	var codes []string
	for code := range statusCodes {
		codes = append(codes, string(code))
	}
	expectDocumented(t, "Problem.code", schemas["Problem"].Properties["code"].Enum, codes)
}

func (d openAPIDocument) expectFieldsDocumented(t *testing.T, path string, schema *openAPISchema, goType reflect.Type) {
	switch {
	case schema.Reference != "":
		d.expectFieldsDocumented(t, path, d.Components.Schemas[strings.TrimPrefix(schema.Reference, "#/components/schemas/")], goType)
	case len(schema.AllOf) == 1:
		d.expectFieldsDocumented(t, path, schema.AllOf[0], goType)
	case goType.Kind() == reflect.Pointer:
		d.expectFieldsDocumented(t, path, schema, goType.Elem())
	case goType.Kind() == reflect.Slice:
		d.expectFieldsDocumented(t, path, schema.Items, goType.Elem())
	case goType.Kind() == reflect.Struct:
		var names []string
		for _, field := range reflect.VisibleFields(goType) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if name != "" && name != "-" {
				names = append(names, name)
			}
			if property := schema.Properties[name]; property != nil {
				d.expectFieldsDocumented(t, path+"."+name, property, field.Type)
			}
		}
		expectDocumented(t, path, slices.Collect(maps.Keys(schema.Properties)), names)
	}
}
