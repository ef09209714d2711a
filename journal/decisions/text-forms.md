# Text and JSON in the HTTP API

## Problem

All bytes in JSON were base64. A person could not read a page, and `"key":"DE123456"` is valid base64, so it was silently stored as six other bytes.
Programs written for v0.1.0 must keep working, and no form may change a byte.

## The form

| Option | Result (derived, not built) |
|---|---|
| Guess whether a string is base64 | `DE123456` is both. |
| A parameter that changes the meaning of `data` and `key` | A forgotten parameter stores wrong bytes, a saved file does not say what it holds, and one binary event has no form in a text page. |
| A suffix on each field's name | Chosen. Each line describes itself, and a member of v0.1.0 refuses the unknown field. |

The suffix alone leaves the trap open for `{"data_text": ..., "key": "DE123456"}`. No program of v0.1.0 sends that, so it is refused. Binary keys beside text
then need another name, which is why `_base64` exists.

`data_json` holds the source text. Compacting an indented document would be convenient, but appending the output again would then conflict, so that document is `data_text`.
So is any value that a strict parser refuses. Otherwise one producer's `[[[[...` would stop every consumer of its page for ever.

`POST /v1/events` takes the key and headers as query parameters and not as HTTP headers: those lose the case of names and cannot hold all bytes, and v0.1.0 would ignore them silently.
The path that bypasses `net/http` uses the same query parser. Three parameters add about 2.5 µs and 9 allocations to its 19 µs, and a request without any costs what it did.

## Speed

Decoding was within 30% of base64 from the start. The worst gap was in reads. Base64 uses AVX2, and the JSON library escapes and validates with a branch for each byte.
Two replacements: escaping through a table without branches, and a validator that scans strings eight bytes at a time. A fuzz test compares the validator with the library.

Seconds for an HTTP tail to replay 142 MB from a follower, as the median and the worst of three alternating runs on an idle 32-core machine:

| Events | base64 | text, library | text, table | JSON, library | JSON, own validator |
|---|---|---|---|---|---|
| 300,000 of 473 bytes | 0.24, 0.33 | 0.55, 0.67 | 0.40, 0.45 | 0.67, 0.73 | 0.40, 0.63 |
| 200 of 710 kB | 0.29, 0.34 | 0.53, 0.69 | 0.36, 0.42 | 0.52, 0.53 | 0.45, 0.48 |

The guess that the validator would reach 1 GB/s was wrong. `BenchmarkEncode` gives it 550 to 700 MB/s, and on large documents it is no faster than the library.
It stays because it is faster for small events, and checks depth and numbers in the same pass. The remaining gap needs SIMD, or a stored flag that the data is JSON. Neither was tried.

## `quorlog append`

An indented JSON array used to be stored as one event for each of its lines, and the output of `read` as events that wrap events. Nothing can remove them, so a warning comes too late:
the first line now decides, before anything is sent. A line that is a complete array may also be the first of a stream of arrays, so it waits up to 1 s for a second line or the end.

The flag is `--input-format` and not `--format`, because `QUORLOG_FORMAT=jsonl`, set for `read`, would have changed what `append` stores.
