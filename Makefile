# CONTRIBUTING.md describes these targets. The checks themselves are in .ci/run.
.PHONY: build check test lint ci

build:
	go build -o bin/ ./cmd/...

check:
	.ci/run vet unit_tests

test:
	.ci/run unit_tests e2e_tests

lint:
	.ci/run vet lint

ci:
	.ci/run
