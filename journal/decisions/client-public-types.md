# The Go client declares its own types

## Problem

The client's types were aliases of internal ones. `go doc ./client Event` printed `type Event = event.Event` and no field. Programs also saw fields
that only members use: `ReadRequest.OmitsEvents`, `Cursor.KafkaMetadata`, `Topic.KafkaConfigs` and `Status.Origin`. Programs that follow
the docs of v0.3.0 had to keep compiling, and `Append` and `Tail` could not get a copy or an allocation.

## Options

Only the last was built. The others fail by Go's rules.

| Option | Result |
|---|---|
| `type Event event.Event` | `go doc` shows no field. |
| Move the types to a public package that `client` and the members import | `go doc ./client Event` still shows an alias, and the internal fields become public. |
| Declare them in `client`, and let the members import that | An import cycle, because the client uses the protocol's packages. |
| Separate structs, converted field by field | `[]Event` and every `[]Header` need a new slice for each append and each record. |
| Separate structs, cast through `unsafe.Pointer` | No copy, but a field that is added on one side corrupts memory and still compiles. |
| Generate the declarations | Needs the same conversions, and the comments would describe the members' use of each field. |
| Declare the same fields twice, and let the compiler compare them | Chosen |

## Choice

Go converts between struct types whose fields have identical types, and between pointers to them. Two named `Header` types are not identical, so `Event` would
not convert. Two aliases of the same struct literal are, and `go doc` prints that literal with its comments. There are thus three kinds:

| Kind | Types | What keeps both sides equal |
|---|---|---|
| Alias of a struct literal, on both sides | `Header`, `PartitionSet`, `Fence`, `Credentials`, `Election`, `TrimResult` and the others without methods | They are one type. |
| Named, and converted whole | `Event`, `Receipt`, `Filter`, `Conditions`, `Member`, `AuditQuery` | The conversion compiles only while they are. `[]Event` becomes `[]event.Event` through `unsafe.Slice` of a converted pointer. |
| Named, and assigned by field or decoded from JSON | `Record`, `ReadRequest`, `Cursor`, `CursorStatus`, `Topic`, `Status`, `AuditPage`, `AuditEntry` | `TestPublicTypesHaveAllFieldsExceptInternalOnes` |

Methods such as `Event.Size` call the internal ones, so only declarations are repeated. Validation and encoding are not.

## Costs

- A new field must be declared twice. Forgetting it fails the build or that test.
- An alias of a struct literal has no methods, and `%T` prints its fields instead of a name. Six internal methods became functions or moved to their containers.
- Methods that were visible by accident are gone, such as `Receipt.Encode`, `Filter.Matches` and `ReadRequest.Normalize`. No page named them.
- The operators' reports inside `Status`, such as `Archive`, still have internal types. `docs/openapi.yaml` describes them.

## Measurements

`go test ./client -run '^$' -bench 'ConcurrentAppends|TailReplay' -benchmem -cpu 8`, on an idle 32-core machine, before and after alternately. "After" also has [pulled tails](pulled-tails.md).

| Benchmark | Before | After | Allocations |
|---|---|---|---|
| Replay of 400,000 events, first version, ms | 126, 132, 140 | 140, 139, 145 | Equal |
| The same with one copy less, ms | 138, 126, 125, 131, 127 | 132, 128, 123, 159, 133 | 430 more of 415,300 |
| `Append`, first series, µs | 2.41, 2.84, 2.56 | 2.89, 2.90, 2.68 | 9 and 9 |
| `Append`, second series, µs | 2.83, 2.30, 2.31, 2.30, 2.22 | 2.66, 2.37, 2.64, 2.38, 3.29 | 9 and 9 |

The first version copied each record once more, so `DecodeRecords` now keeps three strings of the previous record instead of all of it. As three variables, those strings cost two more allocations
for each page. As one struct they cost none: 415,388 allocations against 415,396 before, on two threads.

`Append` was slower in seven of eight pairs, with overlapping ranges. Of 66 disassembled functions on its path only `appendEvents` changed in length, by 30 instructions, which cannot explain 0.3 µs.

**The types cost nothing that we can measure.** We repeated the comparison against the commit "List two waits of restarted voters, and give hang-1660 a case of its own". Cells are µs for a call, with its server.

| Threads; machine; order | Runs of each | Before: median, range | After: median, range |
|---|---|---|---|
| 8; idle, 32 cores; before, after | 8 | 2.83, 2.34 to 3.26 | 2.85, 2.24 to 3.12 |
| 1; the same | 8 | 6.12, 5.51 to 7.26 | 7.04, 5.75 to 8.88 |
| 6; reserved CPUs of a busy machine; before, after | 10 | 3.82, 2.92 to 4.60 | 3.80, 3.23 to 4.57 |
| 1; the same; before, after, after, before | 28 | 10.50, 6.53 to 12.59 | 10.51, 7.51 to 12.47 |

The second row again looked like a loss, so the last one repeats it with more runs and a balanced order. Both versions allocate nine objects and about 1,785 bytes.
