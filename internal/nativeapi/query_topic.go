package nativeapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/native"
)

func (r *queryRunner) serveTopicRequest(request *native.Request) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	var document any
	switch topics := r.server.backend.TopicRegistry; request.Kind {
	case native.KindCreateTopic:
		document, _, err = topics.CreateTopic(ctx, *request.Topic)
	case native.KindGetTopic:
		document, err = topics.GetTopic(ctx, request.Topic.Name)
	case native.KindListTopics:
		document, err = topics.ListTopics(ctx)
	}
	if err == nil {
		r.sendDocument(request.ID, document)
	}
	return err
}
