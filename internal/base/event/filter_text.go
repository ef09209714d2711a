package event

import (
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// ParseFilter builds a filter from the conditions key, key_base64, key_prefix, topic, partition and
// header. listValues returns the values that the user gave for one of those names. Errors are *problem.Error.
func ParseFilter(listValues func(name string) []string) (filter Filter, err error) {
	for _, name := range [...]string{"key", "key_base64", "key_prefix", "topic", "partition", "header"} {
		for _, value := range listValues(name) {
			if err := filter.addCondition(name, value); err != nil {
				return Filter{}, err
			}
		}
	}
	return filter, filter.Validate()
}

func (f *Filter) addCondition(name, value string) (err error) {
	switch name {
	case "key":
		f.Key = []byte(value)
	case "key_base64":
		if f.Key != nil {
			return problem.Errorf(problem.InvalidRequest, "the key is given both as text and in base64; give one of them")
		}
		f.Key, err = parseBase64Key(value)
	case "key_prefix":
		f.KeyPrefix = []byte(value)
	case "topic":
		f.Topic, err = value, ValidateTopic(value)
	case "partition":
		f.Partitions, err = parsePartitionSet(value)
	case "header":
		var header Header
		header, err = parseHeaderCondition(value)
		f.Headers = append(f.Headers, header)
	}
	return err
}

// parseBase64Key accepts the standard and the URL alphabet, with or without padding. In a query
// string, a "+" arrives as a space unless the client has percent-encoded it.
func parseBase64Key(text string) ([]byte, error) {
	key, err := base64.RawStdEncoding.DecodeString(strings.NewReplacer(" ", "+", "-", "+", "_", "/").Replace(strings.TrimRight(text, "=")))
	if err != nil {
		return nil, problem.Errorf(problem.InvalidRequest, "the base64 key %.100q is malformed: %v; give a text key as key", text, err)
	}
	return key, nil
}

func parsePartitionSet(text string) (set PartitionSet, err error) {
	indexesText, countText, _ := strings.Cut(text, "/")
	set.Count, err = strconv.Atoi(countText)
	for indexText := range strings.SplitSeq(indexesText, ",") {
		index, indexError := strconv.ParseInt(indexText, 10, 32)
		if err != nil || indexError != nil {
			return set, problem.Errorf(problem.InvalidRequest, "partition is %.100q; use INDEX/COUNT such as 0/4, or several indexes such as 0,1,2/12", text)
		}
		set.Indexes = append(set.Indexes, Partition(index))
	}
	return set, nil
}

func parseHeaderCondition(text string) (Header, error) {
	name, value, hasValue := strings.Cut(text, "=")
	if name == "" {
		return Header{}, problem.Errorf(problem.InvalidRequest, "header is %.100q; use NAME=VALUE, or NAME for any value", text)
	}
	if !hasValue {
		return Header{Name: name}, nil
	}
	return Header{Name: name, Value: []byte(value)}, nil
}
