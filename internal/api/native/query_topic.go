package nativeapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func (r *queryRunner) serveTopicRequest(request *clientproto.Request) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	var document any
	switch topics := r.server.backend.TopicRegistry; request.Kind {
	case clientproto.KindCreateTopic:
		document, _, err = topics.CreateTopic(ctx, *request.Topic)
	case clientproto.KindGetTopic:
		document, err = topics.GetTopic(ctx, request.Topic.Name)
	case clientproto.KindListTopics:
		document, err = topics.ListTopics(ctx)
	}
	if err == nil {
		r.sendDocument(request.ID, document)
	}
	return err
}
