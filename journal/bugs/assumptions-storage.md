# What the storage code assumes

Each assumption was compared with the named source: the Linux manual pages, excerpts of the kernel's source, the S3 API reference as the AWS
SDKs and other projects reproduce it, and the libraries at the versions in `go.mod`. S3 behavior was tested against mocks and SeaweedFS, and never
against Amazon. No failing device was used.

## Linux

| Assumption | Source | Result |
|---|---|---|
| An unreadable sector gives `EIO` | `blk_errors`, `iomap_dio_bio_end_io` | **Wrong for direct reads**, which get `ENODATA` or `EILSEQ`. The scrubber reads directly, so it would have listed no damage. Both now match `EIO`. |
| Overwriting a state file repairs its bad sector | `ext4_block_write_begin` | **Wrong**: a partial block is read first, so the voter could not start. Writes now cover the whole 4 KiB. |
| A full disk gives `ENOSPC` | fsync(2) | **Incomplete**: a quota gives `EDQUOT`, which stopped the voter. It now matches `ENOSPC`. |
| Free blocks have the size `f_bsize` | statfs(2), statvfs(3) | **Wrong**: it is `f_frsize`. Fixed without a test, because they are equal on ext4. |
| Every file system has `fallocate` | fallocate(2) | **Wrong**. The error now names the remedy. A fallback would lose the next guarantee. |
| Allocated space reads as zeros, and writing it needs no more | fallocate(2) | Holds, except with copy-on-write. There a full disk stops the voter. |
| A sync can fail with `ENOSPC`, and a later descriptor may not see the error | fsync(2) | Holds. No sync is retried, and a restart evicts the cached pages. |
| `POSIX_FADV_DONTNEED` evicts only clean, whole pages | posix_fadvise(2) | Holds. Callers sync first, and name the whole file. |
| 4 KiB alignment suffices for `O_DIRECT` | open(2) | Holds for logical blocks of up to 4 KiB, so for 4Kn devices. Larger blocks are not supported. |
| Without `O_DIRECT`, `F_SETFL` gives `EINVAL` | `setfl` in `fs/fcntl.c` | Holds. The file stays buffered. |
| Direct and buffered access can be mixed | open(2) advises against it | Holds as used: all reads of the segment that is being written are direct. |
| Rewriting a block with the same leading bytes cannot damage them | No specification was checked | A requirement on the device. A violation counts as a damaged disk. |
| `rename` replaces atomically | rename(2) | Holds. The file is synced before, and its directory after. |
| `sync_file_range` gives no durability | sync_file_range(2) | Holds. It only paces writeback. |
| `flock` on a directory excludes other processes | flock(2) | Holds on local file systems. On NFS an exclusive lock needs a writable file, so data directories must be local. |
| Short and interrupted writes are continued | `FD.Pwrite` in Go's `internal/poll` | Holds. |
| The boot ID is constant for one boot | random(4) | Holds. A memory snapshot keeps it too, which the guarantees exclude. |
| `/dev/shm` lasts until a reboot | logind.conf(5), `RemoveIPC` | Not for an ordinary user who logs out. A lost marker is safe, and counts as a reboot. The systemd unit uses `/run`. |

## S3

| Assumption | Source | Result |
|---|---|---|
| No conditional write is needed | PutObject: the last writer wins | Holds, because equal keys have equal contents. No request can get 409 or 412 from a condition. |
| A confirmed object is complete and readable at once | PutObject; the consistency model | Holds. Each upload is also read back. |
| An upload needs no digest | PutObject | **Wrong with Object Lock.** Uploads now have `Content-MD5`. ETags are not used. |
| Status 200 means success | CopyObject can embed an error | Holds: no copy or multipart upload is used. |
| A missing key gives 404 | GetObject | **Only with `s3:ListBucket`**, and otherwise 403. That is safe, and the message now explains it. |
| Any other error is an outage | GetObject | **Wrong**: `InvalidObjectState` concerns one offline object, which now counts as missing. |
| A reply starts at the requested offset | HTTP lets a server ignore `Range`; minio-go's `getObject` accepts 200 | **Wrong**, and it looked like damage. `Content-Range` is now checked. |
| A short body is a truncated object | `net/http` returns a bare `io.ErrUnexpectedEOF` (tested) | **Wrong**: a closed connection looked like damage. It is now an outage. |
| Versioning changes nothing | GetObject | Holds. A delete marker reads as a missing object. |
| A listing is complete, in any order | minio-go's `listObjectsV2` | Holds. It follows the pages, and ends silently on cancellation, which `ListKeys` checks. |

## Libraries

| Assumption | Source | Result |
|---|---|---|
| minio-go contacts the given endpoint | `makeTargetURL`, `getS3Endpoint` | **Wrong for Amazon**: it uses the region's dual-stack host, and our default region overrode the endpoint's. Both are fixed. A region that the library does not know still goes to `us-east-1`. |
| It retries a throttled request | `executeMethod` | Only a read, because an upload's body cannot seek. The archiver repeats uploads after 1 s. |
| It looks up neither keys nor the region elsewhere, and follows no redirect | `privateNew`, `newRequest` | Holds. It does use `HTTPS_PROXY`. The error for a redirect now names the bucket's region. |
| `SendContentMd5` would supply the digest | `putObject` | It copies the whole object first, which defeats pacing. We compute the digest ourselves. |
| zstd's `DecodeAll` and `s2.Decode` fill the given buffer | Their documentation; `WithDecodeAllCapLimit` | Holds. S2's stated length is checked first. |
| x/sys does not retry `EINTR` | `Fdatasync`, `Fallocate`, `Flock` | Holds. `runSystemCall` does. |

## Data of a later release

| Format | Before | Now |
|---|---|---|
| Segment header, state file, restore record | Refused | Refused |
| Batch with another version or codec | **Truncated as a torn write** | Refused |
| Batch with unknown flags | **Accepted** | Refused |
| Checkpoint of the replicated state; complete staged checkpoint | **Discarded** | Refused |
| Request ID index | **Rebuilt** | Refused |
| Archive object | **Taken for damage** | Refused |
| Archive record | **Taken for an empty archive** | A warning, and no upload or removal |
| Cursor value | **No version** | Refused |
| Sparse index | Rebuilt from its segment | The same; the segment has its own version |
| Freshness marker | Ignored | The same; that counts as a reboot |
