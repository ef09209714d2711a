package httpapi

import (
	"net/http"
	"net/url"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func (h *handler) serveAuditPage(response http.ResponseWriter, request *http.Request, query url.Values) error {
	parsed, err := parseAuditQuery(query)
	if err != nil {
		return err
	}
	ctx, cancel := newBackendContext(request)
	defer cancel()
	return writeEncodedDocument(response, request, func(memory *budget.Reservation) ([]byte, error) {
		return h.backend.EncodeAuditPage(ctx, memory, parsed)
	})
}

func parseAuditQuery(query url.Values) (parsed service.AuditQuery, err error) {
	for name := range query {
		switch value := query.Get(name); name {
		case "since":
			parsed.Since, err = parseTime(name, value)
		case "after":
			var after event.Offset
			after, err = parseOffset(name, value)
			parsed.After = uint64(after)
		case "limit":
			if parsed.Limit, err = parseLimit(value); parsed.Limit == 0 {
				err = newParameterError(name, value, "an integer of at least 1")
			}
		case "order":
			if parsed.IsNewestFirst = value == "newest"; value != "newest" && value != "oldest" {
				err = newParameterError(name, value, "oldest or newest")
			}
		}
		if err != nil {
			return parsed, err
		}
	}
	return parsed, nil
}
