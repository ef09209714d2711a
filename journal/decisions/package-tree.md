# Directories for the subsystems

`internal/` had over 70 sibling packages, and only a Markdown table showed their layers. One scripted commit, aeff465, moved them into [subsystems](../../docs/architecture.md#packages).
The planned tree would have had three cycles between subsystems:

| Package | Planned directory | The import that points upward | Chosen directory |
|---|---|---|---|
| `sequencing` | `write` | It drives `server/voter/node`. | `server/voter`, since only a voter runs it |
| `archive` | `storage` | It answers the queries of `read/plan`. | Its own, above `read` |
| `metrics` | `server` | `api/kafka` records its metrics there. | `api` |

Packages that were to be merged, such as the roles and `member`, only share a directory. The compiler then still keeps them apart, and the move changes no logic.
`api/http`, `read/plan` and the other APIs keep their longer package names, because `http`, `record` and `state` would collide with the standard library or with variables.

The test now orders subsystems, and no longer the packages within one. There, only Go's ban on import cycles applies.
