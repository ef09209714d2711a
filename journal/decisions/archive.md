# The archive's format and protocol

A year is 48 TB, and a voter has a small disk. The latency comparison is measured; the other choices were made by arithmetic
and by failure schedules, and only the chosen side was built.

## Objects

Copying segment files was the obvious start. It ties the archive to a framing that changed while this was written (direct I/O),
and a quiet log may not seal a segment for weeks. An object is instead any run of committed batches behind a block index.

Objects have 32 MiB, half of a voter's tail in memory, so a current uploader reads no disk and copies nothing. The key has the hash
of the index, which has the chained checksums. Two uploaders therefore never write different bytes under one key, and a lost object
can be written again under its old name. That is also why blocks are not compressed again, although small batches would gain from
it: the output of a compressor may change with its version.

## The catalog

A year has 1.4 million objects.

| Option | Cost |
|---|---|
| One state entry for each object | About 80 MB on every voter and in every checkpoint |
| Find objects by listing | Keys sort by one of batch, offset and time, and a directory cannot be listed from a key |
| A tree of catalog objects | A second kind of object, whose loss hides many others |
| **A skip list in the objects' own indexes** | A record under 5 KB; at most 4 reads among 3,000 objects with cold caches (tested) |

The worry with the skip list was that losing object 256 would hide the 255 before it. Object 257 repeats those references, so
the search moves to the successor. `TestMissingObjectsHideNoOthers` removes eight chosen objects of 600 and reads all others.

## Who uploads

The leader's link is the scarce one. A lease in the replicated state would need renewals on an idle cluster. Instead voters wait in
rank order, and the record's version admits one winner. A plain write would be wrong: a paused uploader could move the record back
behind segments that are already gone.

The record is itself a batch, so "upload whatever is older than a minute" never stops. Such batches do not make an object due.

## Which store is the archive

Reading an object back proves nothing about an unmounted directory: the uploader finds its own file, records it, and removes its
segments. So a voter writes only where the previous object is, and checks that again after the upload. For the first object, a
majority of the voters must have left their names there. Before a removal each voter finds the objects itself.

If all five verified every byte, the leader would download the whole log. Only the uploader does; its copy is the one that outlives
damage.

## Losing the newest objects

An object is written again from its events, its boundaries and the preceding object. The record has the boundaries of only the last 16, and
the indexes that repeat the others are lost too. So the loss of 16 objects used to stop uploads, although the voters had every event.

| Option | Result |
|---|---|
| More references in the record | Only moves the limit, and every record is replicated |
| Move the record back, and upload new objects | A voter with an old copy of the store could discard the references to intact objects |
| Boundaries that depend only on the log | A quiet log must upload by time, so they cannot |
| **Read the earlier records from the log** | No format or protocol changes, and the objects keep their keys |

A record's write names its predecessor's version, which is a batch index. Each record follows its object's events, so a voter that has those
events also has the record. `TestAnyNumberOfLostNewestObjectsIsWrittenAgain` loses up to all of 300 objects. An entirely empty store is still
refused, because it looks like an unmounted directory.

## Scrubbing

A lost old object stayed unnoticed until a reader needed it, by when its backups might have expired. These figures are derived, for 48 TB.

| Option | Cost and coverage |
|---|---|
| Read everything once a month | 18 MB/s, and 48 TB of billed reads a month |
| List the keys | 1,400 requests a pass, but an unused object can hide a lost one with its number, and contents are not checked |
| **Probe one object a second, and verify 128 KiB/s** | Finds a lost or truncated object within about three weeks, but samples only 1 in 256 objects of 32 MiB for other damage |

The scrubber starts at a random object, so it stores no position, and restarts do not starve the end of the archive. Only the voter that ranks first
for uploads scrubs. If that voter is down while the log is idle, nothing is scrubbed until the next upload.

## Lookups

A repeat of an archived ID needs its batch. In the ordinary pool, 256 such repeats against a hung store would hold every worker
for 5 s, and the index's read locks too. They now move to 64 workers of their own, which read outside those locks, and the excess
is refused. `TestHungArchiveDelaysOnlyArchivedIDs` commits new appends behind 2,000 of them.

## Installing a checkpoint

Installing into a running voter would make Raft's tail, the feed, the index and the state all jump, and a crash midway would need
an installation at start-up anyway. There is only that one: the voter stages the files and reopens itself, and its connections drop once.

Three details were not in the first sketch:

- A log that has the checkpoint's base keeps its batches, because later ones may have committed with its acknowledgement.
  Random seeds found neither this planted bug nor its opposite within 200 seeds; each has a script.
- An installation raises the counters that the freshness marker compares, so it must not run on a disk that fails the marker. The
  first rule, "never on a lost disk", would loop for ever on a damaged tail. It now waits only until the loss is recorded.
- Sources keep removing segments during the copy, so the receiver asked them each second to hold what it lacked. A [replay](lagging-voters.md) has replaced those holds.

One run of `archive-replacement` failed: the voter resumed its ordinary catch-up during the 2.8 s in which its requests drained,
passed the checkpoint from the followers' caches, and so kept the whole log. Pulls now stay suspended until it reopens, and an empty
voter asks for the others' ranges before its first pull.

8,000 seeds with removal, archive outages and kills inside copies and installations found no violation.

## Latency at peak load

`scripts/bench-archive 30 600 --rate 70000 --duration 16s --readers 30` on one 32-core AMD EPYC virtual machine, with a window of
128 MiB. The runs are in order, row by row; each verified its log and failed no append. The target is 1.2 times the p99.

| p99 without an archive | Directory on tmpfs | SeaweedFS on the same machine |
|---|---|---|
| 71.9 ms | 80.2 ms (1.12) | 37.1 ms (0.52) |
| 20.7 ms | 21.7 ms (1.05) | 27.4 ms (1.33) |
| 16.2 ms | 15.6 ms (0.96) | 11.9 ms (0.73) |

The directory meets it. The S3 column proves nothing either way: the time that the CPUs waited for their host fell from 264 s to 5 s
over the series, and that moved p99 far more than archiving did. A run has only about five uploads and one or two removals. Three
pairs on a busier machine were no better: 420 and 87 ms, 76 and 89 ms, and 129 and 35 ms.

### Removing segments

On an idle host, three runs with SeaweedFS gave 1.38, 1.13 and 1.28 times a p99 of 7.8 to 8.3 ms.

- Wrong guess: bursts of CPU time. In a profile, uploading, signing and verifying took 0.06 cores, and SeaweedFS 0.31.
- Wrong guess: that SeaweedFS disturbs the voters. With its data on tmpfs and its threads off their CPUs, the ratios were 1.24, 1.60 and 1.22.

A log of slow file operations showed the cause. This ext4 is mounted with `discard` and has no journal, so unlinking a segment trims it at once. That took 9 to 13 ms,
in which the writes of all five voters waited. Each removes a segment every 2.5 s, which stalls the shared disk for 2% of the time.

A voter now keeps the unlinked file open and truncates it by 1 MiB every 10 ms, about 0.6 ms a step. It stops if the file has another link or descriptor, or
the disk has under 4 GiB free. Merged index runs, which are far larger and which all voters remove at about the same time, are freed in the same way; that was not timed.

| p99, ms; longest gap, ms; cores that the host withheld | No archive | In steps | At once |
|---|---|---|---|
| Round 1 | 15.8; 14.7; 1.82 | 14.8; 8.4; 0.77 | 15.7; 13.4; 0.75 |
| Round 2 | 10.4; 10.6; 0.36 | 9.5; 8.1; 0.07 | 10.6; 16.0; 0.09 |
| Round 3 | 9.4; 12.4; 0.05 | 9.9; 8.7; 0.09 | 11.8; 14.3; 0.06 |

Only in round 3 was the host as idle for the reference as for the others. Its ratios are 1.06 in steps and 1.26 at once.

## A store with slow reads

An upload waited for six reads in sequence: two for the preceding object, two for the new one, and the first two again. At peak load an object of 32 MiB fills in about 1.3 s,
and its paced transfers take half of that, so reads of 100 ms left no margin (derived). The first check now reads only the index, and the second overlaps the verification.
With a fake store and a virtual clock, the wait fell from 600 to 300 ms. Caching each new index could save one more, but a check would then not see damage to that index.
