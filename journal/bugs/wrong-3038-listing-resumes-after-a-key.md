# wrong-3038: one 503 made the plan of an intact archive end at offset 0

An independent model tester found it at `26864944`. It needed a store whose listings are not sorted.

A failed listing resumed with `start-after`, and dropped every key that sorted before the last one. Now each page is a call with its own retries, and only the store's continuation token selects the next.
The library's only call that takes a token has no context, so a listing has its own client, whose transport adds that.

Tests: `restore_drops_keys_of_unsorted_listing`, `TestListingRepeatsAFailedPageWithItsToken`.
