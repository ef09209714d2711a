# CONTRIBUTING.md describes these targets.
.PHONY: build check test lint ci tidy

build:
	go build -o bin/ ./cmd/quorlog ./cmd/quorlog-chaos

check:
	! gofmt -l . | grep .
	go vet -tags integration work
	go test -timeout 30m $$(go list work | grep -v '/e2e$$')

test:
	go test -timeout 1h work

lint:
	.ci/run '^(vet|lint)$$'

ci:
	.ci/run

tidy:
	for directory in $$(go list -m -f '{{.Dir}}'); do go -C "$$directory" mod tidy || exit; done
