# promise-3046: renamed voters stopped scrubbing, and started no archive

An independent model tester found it at `26864944`. The archiver ranked uploaders and counted registrations by the names with which the cluster was created. A renamed voter had the rank -1.

It now asks for the current names, and its own copy of the list is gone. A voter without a slot ranks last.

Tests: `renamed_voter_stops_scrubbing`, `renamed_voters_never_start_archive`.
