# wrong-3501: `status` and `recover` called a running voter unreachable

An independent model tester found it. It was a regression of [security-3082](security-3082-one-voters-list.md). The commands used the signing key only if their first server could not check the token. They now also do if any voter cannot.

Test: `status_reports_restarted_voter_as_unreachable`.
