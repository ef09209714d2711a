# Test-only dependencies are in nested modules

## Problem

A program that imports the client inherits every minimum version of the root `go.mod`. That had 66 requirements, among them sarama with Kerberos, a browser driver,
an OpenAPI validator, kafka-go, porcupine and testscript.

## Options

| Option | Result |
|---|---|
| A module for `client` | It shares `internal/base`, `net` and `security` with the members, so it would require the root module and gain nothing. |
| One module at `internal/testing` | The root's unit tests import `servicetest`, and `cmd/quorlog-chaos` and `cmd/quorlog-ci` import their packages from there. Three directories would move, and every documented command with them. |
| Modules at `internal/testing/e2e` and `internal/testing/cases` | Chosen. Nothing imports either, so no directory moves. The root has 41 requirements, and its module archive loses the cases and the released versions' data. |

`go.work` joins the three, so commands such as `go test ./internal/testing/e2e` work from the root as before. `./...` stops at a module's boundary, so the README, the Makefile and CI use
the pattern `work`. The release script and the container's build do not use the workspace, and the check `vet` builds the root without it, so a requirement that only a nested module has
cannot hide a missing one. The nested modules have a `replace`, for `go mod tidy`. The root has none, which `go install ...@VERSION` requires.

## What had to change, and what stays

- Two unit tests of `api/kafka` used sarama. They are end-to-end tests now, with the same servers and assertions, and so CI lists two more checks.
- The unit tests of `api/http` compare its private routes with `openapi.yaml`. They read it with the YAML library that the S3 client already needs. The validation of the whole document moved to the end-to-end test.
- `pgregory.net/rapid` stays in the root. Property tests of private code use it in 13 packages, and it has no requirements of its own.
