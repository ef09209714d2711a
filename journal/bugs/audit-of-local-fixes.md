# Audit of the local fixes

An auditor who wrote none of it checked the changes since v0.3.0 to tokens, CA rotation, `status`, `elections`, the dashboard, imports, HTTP conditions, reads by time and the Go client's choice of servers.
All probes ran five voters as separate processes, on CPUs with a load average of 120 to 560. Each find has a case that fails on the audited program. The fixes are the auditor's, and have had no second reader.

## Finds

| ID | Promise | What happened | Fix |
|---|---|---|---|
| hang-890 (regression) | The Go client moves when its server fails. | The path from the only gateway to the voters dropped full-sized packets. v0.3.0 stored the event through a voter after 5 s, and this release got `outcome_unknown` until its deadline. | An overloaded gateway still gives receipts. One without any is left for any server. |
| wrong-891 | `status` denies no working quorum. | Through a cut-off gateway it said that the cluster refuses appends, and pointed to `recover`. | If most voters are silent, it says only that it reaches no quorum. It still exits 3. |
| wrong-892 | `since` misses no event, and two wrong clocks of five are tolerated. | Two slow clocks beside two stopped voters hid a new event. | The latest time is the lowest that a majority has not passed. |
| wrong-893 (regression) | A renewed token expires with the original. | After a renewal for one hour, `token renew NAME` gave a depot with 90 days left that hour, silently. v0.3.0 refused. | It needs `--valid-for` or an ID if the newest token expires before another. |
| wrong-894 | The counter counts refused requests. | 200 appends counted as 400, once in the fast path and once in `net/http`. Its case accepted "at least 200". | Only the second check counts. |

The cases of the first four pass without their trigger. That of wrong-894 has no control.

**The limit for hang-890** took three attempts. Eight seconds from the first unknown outcome ends after the CLI's timeout of 10 s. Four seconds from the first send
would also match two attempts of a client with a 2 s deadline, which is ordinary at the start of an overload. Now one attempt must wait for 4 s, or a series for 15 s.
`go_retries_sustain_overload_after_burst` failed on these CPUs without the fix too (266 appends a second, against 482 and 490 with the last two versions), so it gave no verdict.

**The price of wrong-892** is that one fast clock beside two stopped voters lets `since` start at the beginning of that period. Both situations have the same readings, and only the miss cannot be repaired by the reader.

## Checked without a find

| Promise | Check |
|---|---|
| `elections` shows an outage's length and cause | Three voters rebooted under load, with and without the leader: 7,830 and 7,770 ms, where clients measured 7,836 and 7,782 ms. Both were `elected`. |
| A rotation fails no append | To a CA that signs elsewhere, with the documented `openssl` command: 85 of 85 appends, and no warning. The CLI of v0.3.0 connects afterwards. |
| A restore revives no token | A revocation beyond the end was kept. It counts as the name's newest token, so `renew NAME` refuses; the docs now say so. |
| The dashboard shows nothing after Back | Its test fails without the two listeners, and passes with them. |
| `after` and `expect_stored` | 14 uploads with conflicts, refused, absent and foreign predecessors, and a limited token |
| Conditions are checked or refused | 8 cursor writes, and 5 conditional headers on appends and reads |
| Imports repeat nothing | Both releases' commands in turn, with limited tokens and a prefix. The command of v0.3.0 imports this release's export. |
| A dropped HTTP append is not stored as refused, or twice | 3,506 request IDs from 24 clients that close or half-close, through three pauses and three kills of the leader. 3,806 receipts and 42 refusals matched the log. |
| Every break has an upgrade step | The exported Go API and the CLI's flags, compared with v0.3.0 |

## Replaced tests and limits

- `renewal_by_name_yields_permanent_token` had lost its refusal, which hid wrong-893. The original is back.
- `recover_fails_on_voter_with_fast_clock` and `recover_ignores_signing_key_of_credentials_directory` had lost their trigger with v0.2.0. They now attest to two voters, which needs the signing key.
- The case of loss-51 passed without any loss, and now needs one. That of limit-7 showed only the fixed half; `single_voter_warns_of_log_in_the_future` asserts the warning. hang-103 was missing from the table of limits.
- The other limits assert their refusal, choice or warning, and their arguments hold.
- The other replacements whose code was read are as strict: seven cases of rotation, HTTP conditions and exports, the overload and Kafka tests, and seven cases of voters and retired releases.
- The simulator's seeds tolerate no stall now, but no longer draw clones of a bare majority. That is a loss of coverage, which its authors state.

## Not reached

- Renewal with a full token list was only read. Of 28 related cases, 27 passed with the fixes. `expired_tokens_make_no_room`, which needs 271 CPU-seconds, reached its timeout of 300 s on these CPUs.
- The simulator's rewritten scripts and planted bugs, the chaos scenarios and the remaining ported cases were judged from their descriptions.
- Read but not run: the command of v0.3.0 drops the CA's generation from a rotated `authority.json`, after which members refuse new certificates. The upgrade steps forbid that, and nothing enforces it.
- Read but not run: an import does not find a copy that v0.3.0 made, if a restore of the source has since changed the record's offset. The docs now say so.
