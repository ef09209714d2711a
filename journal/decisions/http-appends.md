# Appends over HTTP, and the other ways to append

## One event a request

With 300 gateways at 35,000/s, HTTP took 7.5 cores and the native protocol 4.8 (single runs on a busy machine). Peak load would need 15, and
`dev` gives the gateways 13. In the profile, the runtime's monitor thread had 11%, futexes 8% and allocation 10%. A gateway sleeps between
requests, so all of `net/http`'s code and data are cold each time, which a benchmark in a loop hides.

| Option | Verdict |
|---|---|
| Raw system calls under `net/http` | Saves only the monitor thread, which leaves about 12 cores (derived). Not built. |
| Another HTTP server library | Every endpoint would depend on it. Not built. |
| Recognize the plainest `POST /v1/events` before `net/http` | Chosen |

Any other request, unknown header field or invalid input moves the connection to `net/http` for good, with its unread bytes. So there is one
implementation of each validation error. A fuzz test requires that both parsers agree on whatever the small one accepts.

Peak load on 635 members and an idle 32-core machine, three alternating 5 s runs (`scripts/measure-cpu 30 600 3 --rate 70000 --protocol http` makes one):

| Protocol | Gateway cores | p99 ms |
|---|---|---|
| Native | 9.5, 9.5, 9.8 | 46.9 (the cluster's first load), 11.0, 11.7 |
| HTTP | 9.7, 9.9, 10.0 | 24.9, 19.0, 15.9 |

HTTPS takes the same path, but still wakes the monitor thread.

### The path by itself

Later we gave every connection to `net/http` at once, and changed nothing else. These are three alternating runs at peak load, with [this method and patch](wakeup-coalescing.md#method).

| Server | Gateway cores, of 13 | p50, ms | p99, ms |
|---|---|---|---|
| The small parser first | 10.1, 10.0, 10.2 | 5.4, 4.2, 4.6 | 30, 18, 17 |
| Only `net/http` | 13.0, 13.0, 12.9 | 22, 20, 22 | 86, 75, 85 |

`net/http` alone saturates the gateways' CPUs, so the path stays.

## One user's appends

`go test -run '^$' -bench AppendMethods -benchtime 1x ./internal/testing/e2e`, one run on the idle machine:

| Method | One event | 300 B events a second | 256 KiB events, MB/s |
|---|---|---|---|
| `Client.Append` | 1.2 ms | 846; 72,000 from 256 goroutines | 60 |
| `Producer` | | 195,000 | 269 |
| `quorlog append --file` | 19 ms | 194,000; 209,000 as duplicates | 254 |
| `POST /v1/appends` | 3 ms | 157,000 | 199 |

The upload had been the worst, at about half of a `Producer`. On a busy machine:

| Change by itself | Lines a second, two runs |
|---|---|
| None | 125,000, 125,000 |
| A window of 4,096 lines instead of 1,024 (the first guess) | 111,000, 113,000, beside 120,000 and 102,000 without |
| Decode one group of lines while the previous is submitted (chosen) | 170,000, 177,000 |
