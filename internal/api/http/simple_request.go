package httpapi

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
)

const (
	simpleRequestStart = "POST /v1/events"
	simpleRequestEnd   = " HTTP/1.1"
)

var (
	errIncomplete = errors.New("the request is incomplete")
	errNotSimple  = errors.New("the request needs net/http")
)

// simpleRequest is an append of one small event, whose header has only known fields in their
// plainest syntax. Its fields alias the parsed bytes.
type simpleRequest struct {
	rawQuery, host, idempotencyKey, authorization, body []byte
	// byteCount is the length of the whole request.
	byteCount int
}

// parseSimpleRequest parses the start of received. Its error is errIncomplete or errNotSimple.
// It must accept only what net/http reads in the same way, or a proxy could disagree with it
// about where a request ends.
func parseSimpleRequest(received []byte) (request simpleRequest, err error) {
	if length := min(len(received), len(simpleRequestStart)); string(received[:length]) != simpleRequestStart[:length] {
		return request, errNotSimple
	}
	var contentLength []byte
	position, header := 0, received[:min(len(received), maxSimpleHeaderBytes)]
	for {
		lineLength := bytes.IndexByte(header[position:], '\n')
		switch {
		case lineLength < 0 && len(header) < maxSimpleHeaderBytes:
			return request, errIncomplete
		case lineLength < 1 || header[position+lineLength-1] != '\r':
			return request, errNotSimple
		}
		line, isFirstLine := header[position:position+lineLength-1], position == 0
		if position += lineLength + 1; len(line) == 0 {
			break
		}
		if isFirstLine && !request.parseRequestLine(line) || !isFirstLine && !request.parseField(line, &contentLength) {
			return request, errNotSimple
		}
	}
	bodyBytes, err := strconv.ParseUint(string(contentLength), 10, 32)
	if err != nil || bodyBytes > minReadProgressBytes || request.idempotencyKey == nil || !isPlainHost(request.host) {
		return request, errNotSimple
	}
	if request.byteCount = position + int(bodyBytes); len(received) < request.byteCount {
		return request, errIncomplete
	}
	request.body = received[position:request.byteCount]
	return request, nil
}

// parseRequestLine takes a line that starts with simpleRequestStart.
func (r *simpleRequest) parseRequestLine(line []byte) (isSimple bool) {
	suffix, hasVersion := bytes.CutSuffix(line[len(simpleRequestStart):], []byte(simpleRequestEnd))
	rawQuery, hasQuery := bytes.CutPrefix(suffix, []byte("?"))
	r.rawQuery = rawQuery
	isSpecial := func(character byte) bool { return character <= ' ' || character > '~' || character == '#' }
	return hasVersion && (hasQuery || len(suffix) == 0) && !slices.ContainsFunc(rawQuery, isSpecial)
}

// parseField rejects unknown fields, so that one which the API comes to interpret is never ignored here.
func (r *simpleRequest) parseField(line []byte, contentLength *[]byte) (isSimple bool) {
	var lowerName [24]byte
	nameLength := bytes.IndexByte(line, ':')
	if nameLength < 0 || nameLength > len(lowerName) {
		return false
	}
	for i, character := range line {
		switch {
		case character < ' ' || character > '~':
			return false
		case i >= nameLength:
		case 'A' <= character && character <= 'Z':
			lowerName[i] = character - 'A' + 'a'
		default:
			lowerName[i] = character
		}
	}
	value := bytes.Trim(line[nameLength+1:], " ")
	setOnce := func(field *[]byte) bool {
		isFirst := *field == nil
		*field = value
		return isFirst && len(value) > 0
	}
	switch string(lowerName[:nameLength]) {
	case "host":
		return setOnce(&r.host)
	case "idempotency-key":
		return setOnce(&r.idempotencyKey)
	case "authorization":
		return setOnce(&r.authorization)
	case "content-length":
		return setOnce(contentLength)
	case "connection":
		return bytes.EqualFold(value, []byte("keep-alive"))
	case "accept", "accept-encoding", "accept-language", "content-type", "sec-fetch-mode", "user-agent", "traceparent", "tracestate",
		"forwarded", "x-forwarded-for", "x-forwarded-host", "x-forwarded-port", "x-forwarded-proto", "x-real-ip", "x-request-id":
		return true
	}
	return false
}

func isPlainHost(host []byte) bool {
	return len(host) > 0 && len(bytes.TrimLeft(host, "abcdefghijklmnopqrstuvwxyz0123456789.-:[]")) == 0
}
