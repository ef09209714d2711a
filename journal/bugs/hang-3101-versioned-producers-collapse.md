# hang-3101: many producers of new versioned keys collapse the goodput

This bug is open. An independent model tester found it: 8 producers store 75,000 to 152,000 new versioned keys a second, and 64 only 8,000 to 18,000, with waits of 67 s.

By that tester's reading, `admitRequest` starts a lookup for every arrival, which starves the heads of the chains. No fix has been tried. `versioned_producers_collapse_goodput` shows it.
