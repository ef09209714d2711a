package cli

import "testing"

func extractField(name, line string) (string, error) {
	var field lineField
	if err := field.Set(name); err != nil {
		return "", err
	}
	values, err := new(fieldExtractor).extractFields([]byte(line), lineField{}, field)
	if err != nil {
		return "", err
	}
	return string(values[1]), nil
}

func TestFieldsAreStringsOrExactIntegers(t *testing.T) {
	const line = ` {"a": {"id": "inner", "b/c": -7}, "\u0069d": "K\u00f6ln", "a.b": 12345678901234567890, "empty": ""} `
	for name, expected := range map[string]string{"id": "Köln", "/a/id": "inner", "/a/b~1c": "-7", "a.b": "12345678901234567890", "empty": ""} {
		if actual, err := extractField(name, line); err != nil || actual != expected {
			t.Errorf("field %s is %q with error %v, expected %q", name, actual, err, expected)
		}
	}
}

func TestUnusableFieldNamesTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		`a,b`:                     "not a JSON object",
		`["a"]`:                   "not a JSON object",
		`{"a":{"b":1}},`:          "more text follows",
		`{"a":{"b":1,"b":2}}`:     "duplicate",
		`{"a":{"b":"\ud800"}}`:    "surrogate",
		`{"a":1}`:                 `field "/a/b" is missing`,
		`{}`:                      `field "/a/b" is missing`,
		`{"a":{"b":null}}`:        "is null; use a string or an integer",
		`{"a":{"b":1.23457E+17}}`: "is 1.23457E+17; use a string or an integer",
	} {
		_, err := extractField("/a/b", line)
		requireErrorContains(t, err, expected)
	}
}
