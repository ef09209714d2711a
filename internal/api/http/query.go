package httpapi

import (
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// parseQuery rejects unknown and repeated parameters: ignoring "form=7" would silently read from 0.
func parseQuery(rawQuery string, parameters []string) (url.Values, error) {
	if rawQuery == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, problem.Errorf(problem.InvalidRequest, "the query string is malformed: %v; percent-encode its values", err)
	}
	for name, values := range query {
		switch {
		case len(parameters) == 0:
			return nil, problem.Errorf(problem.InvalidRequest, "query parameter %.100q is unknown; this request takes none", name)
		case !slices.Contains(parameters, name):
			return nil, problem.Errorf(problem.InvalidRequest, "query parameter %.100q is unknown; use %s", name, strings.Join(parameters, ", "))
		case len(values) > 1 && name != "header":
			return nil, problem.Errorf(problem.InvalidRequest, "query parameter %q appears %d times; give it once", name, len(values))
		}
	}
	return query, nil
}

// parseReadRequest converts a result of parseQuery.
func parseReadRequest(query url.Values) (service.ReadRequest, error) {
	request := service.ReadRequest{Limit: defaultPageLimit}
	if query.Has("from") && query.Has("since") {
		return request, problem.Errorf(problem.InvalidRequest, "from and since are both set; give one of them")
	}
	var err error
	if request.Filter, err = event.ParseFilter(func(name string) []string { return query[name] }); err != nil {
		return request, err
	}
	for name := range query {
		switch value := query.Get(name); name {
		case "from":
			request.From, err = parseOffset(name, value)
		case "min_end_offset":
			request.MinEndOffset, err = parseOffset(name, value)
		case "since":
			request.Since, err = parseTime(name, value)
		case "until":
			request.Until, err = parseTime(name, value)
		case "limit":
			request.Limit, err = parseLimit(value)
		case "wait":
			if request.Wait, err = time.ParseDuration(value); err != nil {
				err = newParameterError(name, value, "a duration with a unit, such as 5s, of at most "+service.MaxWait.String())
			}
		case "last":
			if request.IsLast = value == "1"; !request.IsLast || query.Has("from") {
				err = newParameterError(name, value, "1, and no from")
			}
		case "consistency":
			request.Consistency, err = parseConsistency(value)
		}
		if err != nil {
			return request, err
		}
	}
	return request.Normalize()
}

func newParameterError(name, value, expected string) error {
	return problem.Errorf(problem.InvalidRequest, "%s is %.100q; use %s", name, value, expected)
}

// parseOffset accepts 63 bits, so that adding a limit cannot overflow.
func parseOffset(name, value string) (event.Offset, error) {
	offset, err := strconv.ParseUint(value, 10, 63)
	if err != nil {
		return 0, newParameterError(name, value, "an integer from 0 to 9223372036854775807")
	}
	return event.Offset(offset), nil
}

// parseTime never returns the zero time, which stands for an absent parameter.
func parseTime(name, value string) (time.Time, error) {
	// The "+" of a zone offset arrives as a space unless the client has percent-encoded it.
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(value, " ", "+")))
	if err != nil {
		return parsed, newParameterError(name, value, "an RFC 3339 time such as 2027-01-08T09:30:00Z")
	}
	if parsed.IsZero() {
		return time.Unix(0, 0), nil
	}
	return parsed, nil
}

func parseLimit(value string) (int, error) {
	// Atoi saturates, and a limit is only an upper bound.
	limit, err := strconv.Atoi(value)
	if err != nil && !errors.Is(err, strconv.ErrRange) {
		return 0, newParameterError("limit", value, "an integer of at least 1")
	}
	return limit, nil
}

func parseConsistency(value string) (service.Consistency, error) {
	switch value {
	case "leader":
		return service.ConsistencyLeader, nil
	case "follower":
		return service.ConsistencyFollower, nil
	}
	return 0, newParameterError("consistency", value, "leader or follower")
}
