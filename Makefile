# CONTRIBUTING.md describes these targets.
.PHONY: build check test lint ci

build:
	go build -o bin/ ./cmd/quorlog ./cmd/quorlog-chaos

check:
	! gofmt -l . | grep .
	go vet -tags integration ./...
	go test -timeout 30m $$(go list ./... | grep -v '/e2e$$')

test:
	go test -timeout 1h ./...

lint:
	.ci/run '^(vet|lint)$$'

ci:
	.ci/run
