# security-3502: a wiped voter's copy of a stale list completed the majority

An independent model tester found it. It was the rest of [security-3082](security-3082-one-voters-list.md). A voter without an intact log passed on the one list that it had fetched, under its own name. It now sends a list only once it has a majority's.

Test: `wiped_voter_completes_majority_of_stale_token_lists`.
