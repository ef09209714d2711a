package httpapi

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/api/http/dashboard"
)

const (
	eventPathPrefix   = "/v1/events/"
	requestPathPrefix = "/v1/requests/"
)

// endpoint is one method of one path.
type endpoint struct {
	// serve returns an error only if it has written nothing.
	serve      func(*handler, http.ResponseWriter, *http.Request, url.Values) error
	parameters []string
}

type route struct {
	get, post, put, delete endpoint
}

// routes replaces http.ServeMux, which redirects paths that contain "//" or "..", as request IDs may.
var routes = map[string]*route{
	"/v1/events": {
		get: endpoint{(*handler).servePage, []string{"from", "since", "limit", "wait", "consistency", "min_end_offset",
			"until", "topic", "partition", "key", "key_base64", "key_prefix", "header", "cluster_id", "encoding", "last"}},
		post: endpoint{(*handler).serveEventAppend, eventParameters},
	},
	cursorPathPrefix: {
		get:    endpoint{serve: (*handler).serveCursor},
		put:    endpoint{(*handler).serveCursorWrite, []string{"if_version", "cluster_id"}},
		delete: endpoint{(*handler).serveCursorWrite, []string{"if_version"}},
	},
	topicPathPrefix:   {get: endpoint{serve: (*handler).serveTopic}, put: endpoint{serve: (*handler).serveTopicCreation}},
	writerPathPrefix:  {post: endpoint{serve: (*handler).serveWriterStart}, delete: endpoint{serve: (*handler).serveWriterDeletion}},
	"/v1/writers":     {get: endpoint{serve: (*handler).serveWriters}},
	voterPathPrefix:   {put: endpoint{serve: (*handler).serveVoterAssignment}},
	settingPathPrefix: {put: endpoint{serve: (*handler).serveSettingWrite}},
	"/v1/config":      {get: endpoint{serve: (*handler).serveSettings}},
	"/v1/trim":        {post: endpoint{serve: (*handler).serveTrim}},
	"/v1/topics":      {get: endpoint{serve: (*handler).serveTopics}},
	"/v1/cursors":     {get: endpoint{(*handler).serveCursors, []string{"prefix"}}},
	"/v1/appends":     {post: endpoint{(*handler).serveLineAppends, []string{clusterIDParameter}}},
	eventPathPrefix:   {get: endpoint{(*handler).serveEvent, []string{"wait", "consistency", "min_end_offset", "cluster_id"}}},
	"/v1/tail":        {get: endpoint{(*handler).serveTail, []string{"from", "since", "until", "topic", "partition", "key", "key_base64", "key_prefix", "header", "cluster_id", "encoding"}}},
	requestPathPrefix: {get: endpoint{serve: (*handler).serveReceipt}},
	"/v1/status":      {get: endpoint{serve: (*handler).serveStatus}},
	"/v1/members":     {get: endpoint{serve: (*handler).serveMembers}},
	"/v1/elections":   {get: endpoint{serve: (*handler).serveElections}},
	"/v1/replicas":    {get: endpoint{serve: (*handler).serveReplicas}},
	"/v1/usage":       {get: endpoint{serve: (*handler).serveUsage}},
	"/metrics":        {get: endpoint{serve: (*handler).serveMetrics}},
	profilePathPrefix: {get: endpoint{(*handler).serveProfile, []string{"seconds", "debug", "gc"}}},
	"/healthz":        {get: endpoint{serve: (*handler).serveHealth}},
	"/readyz":         {get: endpoint{serve: (*handler).serveReadiness}},

	"/":                       {get: endpoint{serve: (*handler).serveDashboard}},
	dashboard.AssetPathPrefix: {get: endpoint{serve: (*handler).serveDashboard}},
}

func findRoute(path string) *route {
	for _, prefix := range [...]string{eventPathPrefix, cursorPathPrefix, topicPathPrefix, writerPathPrefix, voterPathPrefix, settingPathPrefix, requestPathPrefix, profilePathPrefix, dashboard.AssetPathPrefix} {
		if strings.HasPrefix(path, prefix) {
			return routes[prefix]
		}
	}
	return routes[path]
}

func (r *route) listMethods() string {
	var methods []string
	if r.get.serve != nil {
		methods = append(methods, http.MethodGet, http.MethodHead)
	}
	if r.post.serve != nil {
		methods = append(methods, http.MethodPost)
	}
	if r.put.serve != nil {
		methods = append(methods, http.MethodPut)
	}
	if r.delete.serve != nil {
		methods = append(methods, http.MethodDelete)
	}
	return strings.Join(methods, ", ")
}
