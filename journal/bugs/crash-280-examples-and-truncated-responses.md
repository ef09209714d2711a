# crash-280: The Python and Node examples exited on a truncated response

- **Found by:** An independent model tester.
- **Symptom:** Behind nginx, a member's closed connection ended both billing programs with a JSON error.
- **Cause:** nginx speaks HTTP/1.0 to the member by default, so it ends a truncated body as a complete one. The examples parsed it outside their retries.
- **Fix:** All five programs retry a response that is not complete JSON.
- **Cost:** A URL of another service that answers 200 is retried, with a message each second.
- **Tests:** The case `examples_crash_on_cut_response_behind_nginx`.
