package httpapi

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

const topicPathPrefix = "/v1/topics/"

func (h *handler) serveTopics(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeQueryResult(response, request, func(ctx context.Context) (any, error) {
		topics, err := h.backend.ListTopics(ctx)
		return map[string][]service.Topic{"topics": topics}, err
	})
}

func (h *handler) serveTopic(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeQueryResult(response, request, func(ctx context.Context) (any, error) {
		return h.backend.GetTopic(ctx, strings.TrimPrefix(request.URL.Path, topicPathPrefix))
	})
}

func (h *handler) serveTopicCreation(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	requested, err := readTopicBody(request.Body)
	if err != nil {
		return err
	}
	ctx, cancel := newBackendContext(request)
	defer cancel()
	requested.Name = strings.TrimPrefix(request.URL.Path, topicPathPrefix)
	topic, isCreated, err := h.backend.CreateTopic(ctx, requested)
	if err != nil {
		return err
	} else if !isCreated {
		return h.writeDocument(response, request, topic)
	}
	body, err := json.Marshal(topic)
	if err == nil {
		writeJSON(response, http.StatusCreated, append(body, '\n'))
	}
	return err
}

// readTopicBody returns a topic without a name. It rejects unknown fields, because
// the default that a misspelled one would select can never be changed.
func readTopicBody(body io.Reader) (service.Topic, error) {
	text, err := io.ReadAll(io.LimitReader(body, maxTopicBodyBytes+1))
	if err != nil {
		return service.Topic{}, newBodyError(err)
	}
	var decoded struct {
		PartitionCount int  `json:"partition_count"`
		IsVersioned    bool `json:"versioned"`
	}
	if trimmed := strings.TrimSpace(strings.TrimPrefix(string(text), byteOrderMark)); trimmed != "" {
		err = json.Unmarshal([]byte(trimmed), &decoded, json.RejectUnknownMembers(true))
	}
	if err != nil || len(text) > maxTopicBodyBytes {
		return service.Topic{}, problem.Errorf(problem.InvalidRequest, `the body %.100q is invalid; send {"partition_count": N, "versioned": false} with an integer N from 1 to %d, or no body for %d partitions`,
			text, event.MaxPartitionCount, service.DefaultPartitionCount)
	}
	return service.Topic{PartitionCount: decoded.PartitionCount, IsVersioned: decoded.IsVersioned}, nil
}
