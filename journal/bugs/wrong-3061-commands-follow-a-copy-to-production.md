# wrong-3061: commands follow a copy to production

- **Found by:** An independent model tester.
- **How it showed:** `status` and `transfer-leader`, aimed at copies that awaited their fork, described and changed production.
- **Cause:** The CLI followed the addresses that the copies had stored.
- **Fix:** `fetchMembers`, which the token commands, `recover` and `voters` use too, stays with the server's `--voters` if those hold directories from other addresses, and no cluster has accepted one of them.
- **Tests:** `commands_for_unforked_copy_use_production`.
