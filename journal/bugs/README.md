# Bugs and audits

Each entry says who found a bug, how it showed, its cause, its fix or the attempts at one, and its tests. [Known issues](../../docs/known-issues.md) lists those that are open.

- [audit](audit.md): Checks of the promises with an independent client
- [assumptions-storage](assumptions-storage.md): Assumptions about Linux, S3 and libraries, compared with their sources
- [assumptions-kafka](assumptions-kafka.md): Assumptions about Kafka, compared with its source
- [assumptions-network](assumptions-network.md): Assumptions about TCP, Linux and libraries, compared with their sources
- [audit-of-identity](audit-of-identity.md): Audit of creation, assignments, copies, forks and the upgrade
- [audit-of-late-fixes](audit-of-late-fixes.md): Audit of the late fixes to the write path, the Kafka API and the clients
- [audit-of-local-fixes](audit-of-local-fixes.md): Audit of the local fixes
- [audit-of-recovery](audit-of-recovery.md): The audit of generations and epochs
- [audit-of-restore](audit-of-restore.md): Audit of manifests, backups, restores and superseding
- [audit-of-kafka](audit-of-kafka.md): Audit of the Kafka API after v0.3.0
- [audit-of-history](audit-of-history.md): Audit of trims and the archived index
- [audit-of-kafka-identity-and-draining](audit-of-kafka-identity-and-draining.md): Audit of Kafka's producer, the proof of origin, and draining
- [audit-of-the-write-path](audit-of-the-write-path.md): Audit of the rebuilt write path
- [audit-of-conditions-and-quotas](audit-of-conditions-and-quotas.md): Audit of conditional appends and quotas
- [second-audit-of-kafka-clients](second-audit-of-kafka-clients.md): Later audits of Kafka's clients
- [audit-of-the-last-fixes](audit-of-the-last-fixes.md): wrong-1880 and wrong-1881, and an audit of forks' epochs, throttled uploads and a lost candidacy
- [audit-of-dense-offsets-and-topic-changes](audit-of-dense-offsets-and-topic-changes.md): loss-2080, hang-2081, wrong-2082 and hang-2083, and an audit of dense offsets, deleted topics and added partitions
- [loss-1-kafkajs-empty-produce](loss-1-kafkajs-empty-produce.md): kafkajs took the answer to an empty Produce for success
- [loss-2-successor-of-refused-kafka-batch](loss-2-successor-of-refused-kafka-batch.md): A Kafka batch was acknowledged after its predecessor was refused
- [loss-3-success-after-failed-comparison](loss-3-success-after-failed-comparison.md): A conflicting Kafka record was reported as delivered
- [loss-4-unverified-archive-deletion](loss-4-unverified-archive-deletion.md): voters deleted the last good copy of a damaged archive object
- [loss-5-unreadable-archive-object](loss-5-unreadable-archive-object.md): an unreadable archive object was taken for an outage
- [loss-6-verification-from-page-cache](loss-6-verification-from-page-cache.md): the check before a deletion read the page cache
- [loss-7-voter-addresses-from-gossip](loss-7-voter-addresses-from-gossip.md): A member without a leader followed a copy of the cluster that gossip listed
- [loss-8-minority-join-address](loss-8-minority-join-address.md): One `--join` address in a copy won during an outage
- [loss-9-replaced-cluster-omitted](loss-9-replaced-cluster-omitted.md): A second restore omitted the cluster that had replaced its source
- [loss-10-unmounted-archive-in-restore](loss-10-unmounted-archive-in-restore.md): Restore took an empty mount point for an archive without later events
- [loss-11-copy-writes-to-archive](loss-11-copy-writes-to-archive.md): A copy of the cluster wrote its history into the original's archive
- [loss-12-cursor-passes-unprocessed-events](loss-12-cursor-passes-unprocessed-events.md): `tail --cursor` skipped events for a consumer that reads ahead
- [loss-13-damaged-last-batch](loss-13-damaged-last-batch.md): A damaged last batch passed for a torn write
- [loss-14-unfenced-incarnation](loss-14-unfenced-incarnation.md): An unfenced incarnation hid a replacement
- [loss-15-takeover-of-a-copy](loss-15-takeover-of-a-copy.md): Takeovers let a copy's directory win
- [loss-16-new-log-at-new-addresses](loss-16-new-log-at-new-addresses.md): Empty voters at new addresses formed a new log beside the archive
- [loss-17-unmounted-archive-at-formation](loss-17-unmounted-archive-at-formation.md): Empty voters formed a new log beside an unmounted archive
- [loss-18-unreadable-last-block](loss-18-unreadable-last-block.md): Verify called an unreadable last block intact
- [loss-19-objects-after-lost-objects](loss-19-objects-after-lost-objects.md): Restore ignored the intact parts of a damaged archive
- [loss-20-missing-last-segment](loss-20-missing-last-segment.md): A directory without its last segment passed for complete
- [loss-21-kafka-upload-without-acks](loss-21-kafka-upload-without-acks.md): A Kafka upload with `acks=0` lost records on a healthy cluster
- [loss-22-marker-evidence-hidden](loss-22-marker-evidence-hidden.md): A loss that the marker proved was forgotten
- [loss-23-prune-deletes-running-group](loss-23-prune-deletes-running-group.md): `cursors prune` deleted the cursors of a running Kafka group
- [loss-24-copy-at-one-stated-address](loss-24-copy-at-one-stated-address.md): A new gateway followed a copy at one voter's address
- [loss-25-wrong-31-provisional-selection](loss-25-wrong-31-provisional-selection.md): A member stayed in a copy that one `--join` address had led it to
- [loss-26-newest-event-saved-on-read](loss-26-newest-event-saved-on-read.md): `--save-on-read` skipped the newest event
- [loss-27-member-left-for-copy](loss-27-member-left-for-copy.md): A running gateway left production for a copy
- [loss-28-review-ignored-other-cluster-id](loss-28-review-ignored-other-cluster-id.md): A gateway stayed in an unrelated cluster
- [loss-29-kafka-clients-stay-in-copy](loss-29-kafka-clients-stay-in-copy.md): Kafka producers stay in a copy that their gateway has left
- [loss-30-server-errors-taken-for-damage](loss-30-server-errors-taken-for-damage.md): Restore took a brief S3 error for damage
- [loss-31-move-recorded-without-upload](loss-31-move-recorded-without-upload.md): A copy that uploaded nothing made restore discard the original's events
- [loss-32-move-recorded-too-early](loss-32-move-recorded-too-early.md): A lagging voter of a copy recorded the move too early
- [loss-33-source-of-ancestor](loss-33-source-of-ancestor.md): Restore skipped a directory that had the events of a lost object
- [loss-34-objects-of-ancestor](loss-34-objects-of-ancestor.md): Lost objects hid the intact objects of an ancestor
- [loss-35-killed-voter-without-last-segment](loss-35-killed-voter-without-last-segment.md): A killed voter's directory passed for complete without its last segment
- [loss-36-single-voter-on-empty-mount-points](loss-36-single-voter-on-empty-mount-points.md): A single voter forms a new log on empty mount points
- [loss-37-running-gateway-follows-copy](loss-37-running-gateway-follows-copy.md): A running gateway follows a copy at one voter's address
- [loss-38-two-voters-of-a-copy](loss-38-two-voters-of-a-copy.md): Two voters of a copy captured a new gateway
- [loss-40-repair-overwrites-unreadable-blocks](loss-40-repair-overwrites-unreadable-blocks.md): A repair overwrote intact blocks that it could not read
- [loss-41-damage-beside-zeros](loss-41-damage-beside-zeros.md): Damage to an event with zeros passed for a torn write
- [loss-42-replacement-with-earlier-release](loss-42-replacement-with-earlier-release.md): Interrupted recoveries hid a replacement that ran v0.2.0
- [loss-50-commit-of-no-offset](loss-50-commit-of-no-offset.md): A commit of -1 skipped records
- [loss-51-reset-discards-upload-without-acks](loss-51-reset-discards-upload-without-acks.md): A reset discarded the end of an upload with `acks=0`
- [loss-60-timeout-taken-for-archive-failure](loss-60-timeout-taken-for-archive-failure.md): The Go client took a timeout for an archive failure, and appended to a copy
- [loss-70-prune-of-assigned-partitions](loss-70-prune-of-assigned-partitions.md): `cursors prune` deleted the cursor of a running consumer
- [loss-71-http10-body](loss-71-http10-body.md): An HTTP/1.0 append lost its data
- [loss-72-archive-symbolic-links](loss-72-archive-symbolic-links.md): Listings of the archive omitted linked subdirectories
- [loss-73-replacement-at-same-address](loss-73-replacement-at-same-address.md): An interrupted recovery hides a replacement with v0.2.0 (fixed for processes of this release)
- [loss-74-split-marker-after-rollback](loss-74-split-marker-after-rollback.md): A split marker hid restored images from v0.2.0
- [loss-75-damage-in-interrupted-write](loss-75-damage-in-interrupted-write.md): Damage to an event of an interrupted write passed for a torn write
- [loss-76-failed-topic-disables-delay](loss-76-failed-topic-disables-delay.md): One failed topic made a producer with `acks=0` lose its last records
- [loss-77-older-copy-after-single-moves](loss-77-older-copy-after-single-moves.md): A running gateway followed an older copy
- [loss-210-colliding-kafka-resend](loss-210-colliding-kafka-resend.md): A Kafka record with other content was acknowledged as a resend
- [loss-220-brief-404-in-restore](loss-220-brief-404-in-restore.md): `restore` took a brief 404 for a lost object
- [loss-221-gap-of-two-ancestors](loss-221-gap-of-two-ancestors.md): `restore` did not fill a gap from two ancestors
- [loss-287-superseded-copy-escapes-refutation](loss-287-superseded-copy-escapes-refutation.md): A copy's superseded directory replaced an acknowledged event
- [loss-290-listing-cut-by-unmount](loss-290-listing-cut-by-unmount.md): `restore` used a listing that an unmount had cut short
- [loss-300-kept-takeover-displaces-later-replacement](loss-300-kept-takeover-displaces-later-replacement.md): The takeover of an upgrade also applied to a later replacement
- [loss-301-kept-takeover-hides-later-replacement](loss-301-kept-takeover-hides-later-replacement.md): A kept takeover hid a later replacement that ran v0.2.0
- [loss-340-slow-dns-sends-voter-to-copy](loss-340-slow-dns-sends-voter-to-copy.md): Slow DNS sent a restarted voter to a copy
- [loss-341-outdated-stored-addresses](loss-341-outdated-stored-addresses.md): Outdated stored addresses sent a restarted voter to a copy
- [loss-342-cached-addresses-of-moved-voters](loss-342-cached-addresses-of-moved-voters.md): A voter joins a copy at its peers' cached addresses
- [loss-350-takeover-displaces-later-replacement](loss-350-takeover-displaces-later-replacement.md): An ordinary takeover also applied to a later replacement
- [loss-400-takeover-answers-changed-question](loss-400-takeover-answers-changed-question.md): A takeover answered a question that the operator had not read
- [loss-410-unmounted-subdirectory-of-archive](loss-410-unmounted-subdirectory-of-archive.md): `restore` took an absent mount below the archive's root for an empty directory
- [loss-440-truncated-source-beside-archive](loss-440-truncated-source-beside-archive.md): `restore` accepted an interrupted copy of a survivor
- [loss-441-sealed-last-segment](loss-441-sealed-last-segment.md): A directory of v0.2.0 passed for complete without its last segment
- [loss-449-copy-without-segment-and-index](loss-449-copy-without-segment-and-index.md): A copy of a v0.2.0 directory lacks its last segment and the sparse index files
- [loss-480-unordered-resends-behind-a-chain-gap](loss-480-unordered-resends-behind-a-chain-gap.md): An upload with acks=0 lost records after one burst of refusals
- [loss-481-unordered-resends-fill-a-small-window](loss-481-unordered-resends-fill-a-small-window.md): An upload with acks=0 crawled above a small client window
- [loss-490-repeated-takeover-vouches-for-copy](loss-490-repeated-takeover-vouches-for-copy.md): A takeover vouched for a copy after a restart or a lost response
- [loss-500-blank-file-system-in-archive](loss-500-blank-file-system-in-archive.md): `restore` accepted a blank file system in the place of a cluster's directory
- [loss-540-synced-index-beyond-copy](loss-540-synced-index-beyond-copy.md): The archive hid that a copy lacked its last segment and the sparse index files
- [loss-541-lagging-survivor-hides-cut-copy](loss-541-lagging-survivor-hides-cut-copy.md): A lagging survivor hid that the copy of the only up-to-date one was truncated
- [loss-550-older-backup-replaces-cut-copy](loss-550-older-backup-replaces-cut-copy.md): An older backup hid that a copy was truncated
- [loss-560-not-copied-displaces-replacement](loss-560-not-copied-displaces-replacement.md): A true `--attest-not-copied` also took the name from an intact replacement
- [wrong-1-stale-end-of-the-log](wrong-1-stale-end-of-the-log.md): A reader stopped at a stale end of the log
- [wrong-2-incomplete-period](wrong-2-incomplete-period.md): `read --until` omitted the last events of a period that had just ended
- [wrong-3-metadata-omits-topics](wrong-3-metadata-omits-topics.md): Metadata omitted topics without a quorum
- [wrong-4-wrong-28-cursor-outside-partition](wrong-4-wrong-28-cursor-outside-partition.md): sarama ignored a cursor outside its partition's offsets
- [wrong-5-follower-changes-cluster](wrong-5-follower-changes-cluster.md): A restarted follower changed cluster on the word of one address
- [wrong-6-reader-ignores-last-append](wrong-6-reader-ignores-last-append.md): A Go client read a copy's event at the offset of its own receipt
- [wrong-7-offset-admitted-by-another-reader](wrong-7-offset-admitted-by-another-reader.md): After a restore, one Go reader admitted another's old offset
- [wrong-8-partial-append-import](wrong-8-partial-append-import.md): An import stored part of an atomic append
- [wrong-9-partial-line-from-pipe](wrong-9-partial-line-from-pipe.md): `append` stored a half-written last line from a pipe
- [wrong-10-overlapping-kafka-batches](wrong-10-overlapping-kafka-batches.md): Overlapping kafkajs sends stored a record twice
- [wrong-11-successor-of-reused-sequence](wrong-11-successor-of-reused-sequence.md): A Kafka batch was stored after its rejected predecessor
- [wrong-12-kafka-go-restarts-partition](wrong-12-kafka-go-restarts-partition.md): segmentio/kafka-go read idle partitions again from the start
- [wrong-13-interrupted-offset-search](wrong-13-interrupted-offset-search.md): An incomplete search gave an offset
- [wrong-14-kafkajs-reset-offsets](wrong-14-kafkajs-reset-offsets.md): kafkajs's resetOffsets reset nothing
- [wrong-15-cursor-before-since](wrong-15-cursor-before-since.md): A cursor that was set by time could start before that time
- [wrong-16-partial-output-line](wrong-16-partial-output-line.md): `tail --cursor >> FILE` joined a partial line with the next event
- [wrong-17-header-variable](wrong-17-header-variable.md): `QUORLOG_HEADER` filtered `read` and `tail`
- [wrong-18-kafka-import-duplicates](wrong-18-kafka-import-duplicates.md): An import with `--topic` reported Kafka events as stored, and stored none
- [wrong-19-readings-of-stopped-voters](wrong-19-readings-of-stopped-voters.md): Stopped voters' wrong clocks counted for ever
- [wrong-20-refused-settled-duplicate](wrong-20-refused-settled-duplicate.md): A Producer stored an append after one that it reported as refused
- [wrong-21-nested-request-id](wrong-21-nested-request-id.md): An invalid line failed the dependents of another line
- [wrong-22-renewal-of-unknown-id](wrong-22-renewal-of-unknown-id.md): `token renew` accepted an unknown ID
- [wrong-23-examples-change-request-ids](wrong-23-examples-change-request-ids.md): Two examples depended on request IDs that had been changed
- [wrong-24-array-from-slow-pipe](wrong-24-array-from-slow-pipe.md): `append` stored a JSON array as one event if its pipe closed late
- [wrong-25-verify-restored-directory](wrong-25-verify-restored-directory.md): Verify called a newly restored directory damaged
- [wrong-26-slow-clock-refuses-since](wrong-26-slow-clock-refuses-since.md): A slow clock refused a valid since
- [wrong-27-sequence-error-after-refused-batch](wrong-27-sequence-error-after-refused-batch.md): A wrong sequence error made librdkafka store records twice
- [wrong-28-sarama-replays-topic](wrong-28-sarama-replays-topic.md): sarama replayed a topic after `cursors set` to the end
- [wrong-29-import-repeats-resent-record](wrong-29-import-repeats-resent-record.md): An import repeated a Kafka record that its producer had resent
- [wrong-30-live-group-listed-empty](wrong-30-live-group-listed-empty.md): A live Kafka group was `Empty` after its coordinator restarted
- [wrong-31-follower-serves-copy](wrong-31-follower-serves-copy.md): A restarted follower serves a copy
- [wrong-32-exports-of-earlier-releases](wrong-32-exports-of-earlier-releases.md): Exports of earlier releases let an import split an append
- [wrong-40-copy-at-equal-addresses](wrong-40-copy-at-equal-addresses.md): Restore returns the events of a copy that ran at the original's addresses
- [wrong-41-cluster-without-a-trace](wrong-41-cluster-without-a-trace.md): A reader of a cluster that left no trace continues after a second restore
- [wrong-42-restarted-voter-hides-move](wrong-42-restarted-voter-hides-move.md): A restart of a copy's lagging voter hid the move from restore
- [wrong-43-restart-before-archive-hides-move](wrong-43-restart-before-archive-hides-move.md): A copy that restarted before it reached the archive hid its first events from restore
- [wrong-44-empty-voters-lower-move-term](wrong-44-empty-voters-lower-move-term.md): Empty voters of a copy made the archive record its move too early
- [wrong-60-overlap-lookups-miss-deadline](wrong-60-overlap-lookups-miss-deadline.md): Overlap lookups made a large kafkajs send fail and repeat
- [wrong-61-wrong-62-leader-refuses-overlaps](wrong-61-wrong-62-leader-refuses-overlaps.md): Overlapping kafkajs sends passed the gateway's lookups
- [wrong-62-large-overlapping-sends](wrong-62-large-overlapping-sends.md): Large overlapping kafkajs sends were stored twice
- [wrong-70-verify-of-lagging-voter](wrong-70-verify-of-lagging-voter.md): `verify` called the directory of a lagging voter damaged
- [wrong-71-verify-retained-segments](wrong-71-verify-retained-segments.md): `verify` ignored retained segments
- [wrong-80-list-groups-omits-groups](wrong-80-list-groups-omits-groups.md): ListGroups omitted the groups of a partitioned coordinator
- [wrong-81-cursor-write-keeps-kafka-reset](wrong-81-cursor-write-keeps-kafka-reset.md): A cursor write that repeated the owner kept a Kafka reset
- [wrong-110-verify-after-checkpoint-install](wrong-110-verify-after-checkpoint-install.md): `verify` reported damage after a kill during a voter's catch-up
- [wrong-130-copy-uses-stored-addresses](wrong-130-copy-uses-stored-addresses.md): A copy of the cluster dialed the original's stored addresses
- [wrong-220-directory-passes-for-moved](wrong-220-directory-passes-for-moved.md): A directory of the original passed for one that had moved with a copy
- [wrong-240-filtered-period-ends-beyond-until](wrong-240-filtered-period-ends-beyond-until.md): A read by key or topic ended beyond its end time
- [wrong-260-copy-back-repeats-kafka-records](wrong-260-copy-back-repeats-kafka-records.md): Copying a log back to its origin stored every Kafka record twice
- [wrong-261-stream-id-before-data](wrong-261-stream-id-before-data.md): A consumer of the event stream skipped an event after a cut
- [wrong-262-second-copy-repeats-resent-record](wrong-262-second-copy-repeats-resent-record.md): A second copy repeats a Kafka record that was resent after a restore
- [wrong-280-offset-as-idempotency-key](wrong-280-offset-as-idempotency-key.md): The advised idempotency key changed its meaning after a restore
- [wrong-290-move-reported-at-later-offset](wrong-290-move-reported-at-later-offset.md): `restore --source` reported a move at an offset where none had happened
- [wrong-291-copy-with-only-first-segment](wrong-291-copy-with-only-first-segment.md): `verify` accepted a copy of v0.2.0 that had only its first segment
- [wrong-292-verify-of-a-first-segment](wrong-292-verify-of-a-first-segment.md): `verify` calls a lagging v0.2.0 voter with one small segment damaged
- [wrong-293-returning-voters-called-a-copy](wrong-293-returning-voters-called-a-copy.md): Voters that returned to former addresses were called a copy
- [wrong-411-zero-filled-tail](wrong-411-zero-filled-tail.md): `verify` accepts a killed voter's copy that ends in zeros
- [wrong-442-verify-during-checkpoint-copy](wrong-442-verify-during-checkpoint-copy.md): `verify` reported damage after a kill during a checkpoint copy
- [wrong-450-resume-hint-repeats-events](wrong-450-resume-hint-repeats-events.md): The resume hint of `read` repeated events after a signal
- [wrong-460-unconfirmed-predecessor-missing](wrong-460-unconfirmed-predecessor-missing.md): A deposed leader reported an acknowledged predecessor as missing
- [security-1-unlisted-token-lists-itself](security-1-unlisted-token-lists-itself.md): An unlisted admin token listed itself
- [security-2-status-exceeds-frame](security-2-status-exceeds-frame.md): Cursor names took the status beyond one frame
- [security-3-attestation-with-revoked-token](security-3-attestation-with-revoked-token.md): A revoked token attested
- [security-4-restore-revives-token](security-4-restore-revives-token.md): A restore revived a revoked token
- [security-5-future-ticket](security-5-future-ticket.md): A ticket from the future undid `set-owner`
- [security-6-token-channel-frames](security-6-token-channel-frames.md): The token channel bypassed the memory budget
- [security-7-readiness-lists-cursors](security-7-readiness-lists-cursors.md): `/readyz` sorted all cursors
- [security-8-colliding-content-hash](security-8-colliding-content-hash.md): Other events got a duplicate's receipt
- [security-9-token-commands-beside-cut-off-voter](security-9-token-commands-beside-cut-off-voter.md): Token commands failed beside a cut-off voter
- [security-10-rotation-between-intermediates](security-10-rotation-between-intermediates.md): A rotation between intermediates kept the old certificates valid
- [security-20-revocation-waits-for-takeover](security-20-revocation-waits-for-takeover.md): A revocation waited for a dead uploader
- [security-21-revocation-of-another-cluster](security-21-revocation-of-another-cluster.md): A restore of an older cluster revived a token that its successor had revoked
- [security-22-offset-reset-removes-owner](security-22-offset-reset-removes-owner.md): A commit of -1 removed a group's owner
- [security-30-rotation-to-former-ca](security-30-rotation-to-former-ca.md): A rotation back to a former CA revived its certificates
- [security-270-rotation-to-signing-intermediate](security-270-rotation-to-signing-intermediate.md): A rotation to a CA that quorlog had never seen kept the old certificates valid
- [security-271-rotation-to-distant-ancestor](security-271-rotation-to-distant-ancestor.md): `prepare` cannot recognize a distant ancestor of the old CA
- [security-280-interrupted-erasure](security-280-interrupted-erasure.md): An interrupted erasure left most of the key
- [security-340-renewal-by-name](security-340-renewal-by-name.md): `token renew NAME` undid a revocation
- [security-341-renewal-of-a-removed-key](security-341-renewal-of-a-removed-key.md): `token renew NAME` undid a revocation after a rotation
- [security-412-renewal-after-second-rotation](security-412-renewal-after-second-rotation.md): `token renew NAME` undoes a revocation after a second rotation
- [security-502-renewal-beside-permanent-token-of-removed-key](security-502-renewal-beside-permanent-token-of-removed-key.md): `token renew NAME` undoes a revocation beside a removed key's token without an expiry
- [crash-1-accept-before-reservation](crash-1-accept-before-reservation.md): Reconnecting HTTP clients used up the descriptors of a voter
- [crash-2-unbounded-concurrent-reads](crash-2-unbounded-concurrent-reads.md): Thousands of connections each held a read
- [crash-3-uncharged-key-lookups](crash-3-uncharged-key-lookups.md): Key lookups exceeded the memory limit
- [crash-4-held-append-aliases-read](crash-4-held-append-aliases-read.md): Held appends kept their whole socket reads in memory
- [crash-5-uncharged-documents-and-joins](crash-5-uncharged-documents-and-joins.md): Unread cursor lists and padded JoinGroup requests exceeded the memory limit
- [crash-6-node-exits-silently](crash-6-node-exits-silently.md): The Node examples exited with 13 and no message
- [crash-7-unreadable-block-in-last-segment](crash-7-unreadable-block-in-last-segment.md): An unreadable block in the last segment stopped a voter at every start
- [crash-8-wrong-12-empty-batches](crash-8-wrong-12-empty-batches.md): Empty batches broke librdkafka and kafka-go
- [crash-9-describe-cluster-crashes-confluent-kafka](crash-9-describe-cluster-crashes-confluent-kafka.md): confluent-kafka crashes in `describe_cluster()`
- [crash-10-read-error-after-repair](crash-10-read-error-after-repair.md): A read error after a repair stopped the voter
- [crash-20-checkpoint-reloads-credentials](crash-20-checkpoint-reloads-credentials.md): A checkpoint made a voter exit on credentials that it had refused
- [crash-21-outdated-group-fences-static-consumer](crash-21-outdated-group-fences-static-consumer.md): A former coordinator fenced a static consumer
- [crash-250-unbounded-index-merge](crash-250-unbounded-index-merge.md): one merge of all index runs exceeded the memory limit
- [crash-280-examples-and-truncated-responses](crash-280-examples-and-truncated-responses.md): The Python and Node examples exited on a truncated response
- [hang-1-leader-that-gets-no-appends](hang-1-leader-that-gets-no-appends.md): A leader that no append could reach kept leading
- [hang-2-leader-that-drops-large-packets](hang-2-leader-that-drops-large-packets.md): A leader whose large packets were dropped blamed the others
- [hang-3-expired-attempts-sustain-a-backlog](hang-3-expired-attempts-sustain-a-backlog.md): A backlog that was retried with short deadlines never drained
- [hang-4-archived-predecessor](hang-4-archived-predecessor.md): An idle producer could not append while the archive was unreadable
- [hang-5-client-check-reads-archive](hang-5-client-check-reads-archive.md): A Go client could not reconnect while the archive was unreadable
- [hang-6-archived-anchor](hang-6-archived-anchor.md): A member could not return from a partition while the archive was unreadable
- [hang-7-voters-dial-gossip-addresses](hang-7-voters-dial-gossip-addresses.md): Voters dialed the voters of a copy that gossip listed
- [hang-8-fence-waits-for-full-disk](hang-8-fence-waits-for-full-disk.md): One full disk kept a rebooted voter from recovering
- [hang-9-unanswered-fence](hang-9-unanswered-fence.md): One full disk kept the cluster down, and the status blamed other voters
- [hang-10-restart-releases-preallocated-space](hang-10-restart-releases-preallocated-space.md): A restart released the preallocated space of the last segment
- [hang-11-page-above-class-limit](hang-11-page-above-class-limit.md): A page above half of the budget waited for ever
- [hang-12-client-stays-in-partitioned-zone](hang-12-client-stays-in-partitioned-zone.md): Go clients stayed among gateways that were cut off from the voters
- [hang-13-tail-among-partitioned-followers](hang-13-tail-among-partitioned-followers.md): A tail cycled among followers that were cut off from the voters
- [hang-14-only-the-leaders-address](hang-14-only-the-leaders-address.md): A new member knew only the leader's address
- [hang-15-partitioned-kafka-coordinator](hang-15-partitioned-kafka-coordinator.md): A group hung at a coordinator that was partitioned from the voters
- [hang-16-unfit-voter-blocks-election](hang-16-unfit-voter-blocks-election.md): A voter that rebuilt its index blocked the election of a bare majority
- [hang-17-rebuild-fills-disk](hang-17-rebuild-fills-disk.md): An index rebuild under load filled the disk for good
- [hang-18-unproven-origin](hang-18-unproven-origin.md): Intact voters can be taken for a copy's
- [hang-19-unconfirmed-supersession](hang-19-unconfirmed-supersession.md): An unconfirmed supersession stops the cluster
- [hang-20-marker-of-first-release](hang-20-marker-of-first-release.md): A return to v0.1.0 counted as a reboot
- [hang-21-deleted-marker](hang-21-deleted-marker.md): A deleted marker turned a restart into a reboot
- [hang-22-dns-outage-after-reopening](hang-22-dns-outage-after-reopening.md): A DNS outage kept a restarted voter out
- [hang-23-page-slots-during-retries](hang-23-page-slots-during-retries.md): Readers of a lost object held all page slots
- [hang-24-held-appends-fill-the-window](hang-24-held-appends-fill-the-window.md): Held appends closed a member's window to other clients
- [hang-25-successors-of-an-unsent-append](hang-25-successors-of-an-unsent-append.md): A member sent the successors of an append that it had refused
- [hang-26-full-cursor-quota](hang-26-full-cursor-quota.md): A full quota stopped existing cursors
- [hang-27-distant-cursor-writer](hang-27-distant-cursor-writer.md): A distant writer of a cursor starves behind a nearer one
- [hang-28-keyless-kafkajs-retries](hang-28-keyless-kafkajs-retries.md): Keyless kafkajs sends with request IDs failed after a reconnect
- [hang-29-blocked-error-message](hang-29-blocked-error-message.md): A voter whose log pipe was full did not exit after a failed sync
- [hang-30-slow-links](hang-30-slow-links.md): Timeouts covered a whole request on a slow link
- [hang-31-tail-ignores-until-and-signals](hang-31-tail-ignores-until-and-signals.md): `tail` ignored `--until` with a new cursor, and SIGTERM on a full pipe
- [hang-32-leader-without-replicated-state](hang-32-leader-without-replicated-state.md): A leader without its replicated state kept leading
- [hang-33-damaged-state-of-restored-directory](hang-33-damaged-state-of-restored-directory.md): Voters elected no leader on a restored directory with damaged state
- [hang-34-leader-with-empty-index](hang-34-leader-with-empty-index.md): A leader with the damaged index of a short log kept leading
- [hang-35-transient-index-read-error](hang-35-transient-index-read-error.md): One failed read deleted the request ID index
- [hang-36-repair-of-archived-prefix](hang-36-repair-of-archived-prefix.md): A voter without state files copied the archive to its disk
- [hang-37-librdkafka-fenced-after-restore](hang-37-librdkafka-fenced-after-restore.md): librdkafka could not fetch from a restored cluster
- [hang-38-checkpoint-forgets-attestation](hang-38-checkpoint-forgets-attestation.md): The installation of a checkpoint forgot an attestation
- [hang-39-damaged-checkpoint-source](hang-39-damaged-checkpoint-source.md): A replacement copied a damaged index again and again
- [hang-40-moved-voters-called-a-copy](hang-40-moved-voters-called-a-copy.md): The commands took moved voters for a copy of the cluster
- [hang-41-client-checks-of-last-append](hang-41-client-checks-of-last-append.md): The Go client's check of its last append failed tails and reads
- [hang-42-copy-retires-original-voters](hang-42-copy-retires-original-voters.md): A copy's voter retires the voters of the original
- [hang-43-cached-tip-in-unreadable-archive](hang-43-cached-tip-in-unreadable-archive.md): A restarted follower needed the archive to join
- [hang-44-first-leader-after-move](hang-44-first-leader-after-move.md): A gateway rejected its first leader after most voters had moved
- [hang-45-only-unmoved-voter](hang-45-only-unmoved-voter.md): A gateway rejected the only voter that had not moved
- [hang-46-seeds-that-missed-a-move](hang-46-seeds-that-missed-a-move.md): Seeds that had missed a move stopped a healthy gateway
- [hang-47-seeds-that-missed-a-restore](hang-47-seeds-that-missed-a-restore.md): Seeds that had missed a restore stopped a healthy gateway
- [hang-50-lagging-voter-during-archive-outage](hang-50-lagging-voter-during-archive-outage.md): Rebooted voters waited for the archive beside a lagging voter
- [hang-51-two-lagging-voters](hang-51-two-lagging-voters.md): Rebooted voters waited for the archive beside lagging voters
- [hang-60-read-errors-stored-as-loss](hang-60-read-errors-stored-as-loss.md): Read errors at start-up were stored as a loss
- [hang-61-damage-outlasts-read-errors](hang-61-damage-outlasts-read-errors.md): Damage stayed listed after its read errors had ended
- [hang-62-unreadable-end-of-log](hang-62-unreadable-end-of-log.md): A bad sector under the newest batches stopped a voter at every start
- [hang-63-damaged-batch-with-unknown-commit](hang-63-damaged-batch-with-unknown-commit.md): One damaged batch stopped the cluster when only its voter knew of the commit
- [hang-64-voters-block-each-others-repairs](hang-64-voters-block-each-others-repairs.md): Voters blocked each other's repairs
- [hang-70-kafkajs-seed-without-quorum](hang-70-kafkajs-seed-without-quorum.md): kafkajs could not start beside a partitioned gateway
- [hang-71-unbounded-search-by-time](hang-71-unbounded-search-by-time.md): A search by time lost its bound
- [hang-72-offset-fetch-scans](hang-72-offset-fetch-scans.md): OffsetFetch scanned the log for each topic
- [hang-73-clients-cannot-start-through-partitioned-gateway](hang-73-clients-cannot-start-through-partitioned-gateway.md): sarama and kafka-python's admin client could not start through a partitioned gateway
- [hang-74-kafkajs-seed-without-the-topic](hang-74-kafkajs-seed-without-the-topic.md): kafkajs stayed with a partitioned gateway that had not seen its topic
- [hang-75-offset-reset-of-owned-group](hang-75-offset-reset-of-owned-group.md): kafkajs's `resetOffsets` hung for a group that has an owner
- [hang-80-recover-ignores-key-in-credentials](hang-80-recover-ignores-key-in-credentials.md): `recover` ignored the signing key in `--credentials`
- [hang-81-attestation-to-voter-with-fast-clock](hang-81-attestation-to-voter-with-fast-clock.md): A voter with a fast clock refused an attestation
- [hang-90-anchor-never-requested-again](hang-90-anchor-never-requested-again.md): A member stayed without a leader after the archive had returned
- [hang-91-filtered-read-in-unreadable-archive](hang-91-filtered-read-in-unreadable-archive.md): After a filtered read, a Go client could not reconnect during an archive outage
- [hang-95-limited-token-in-unreadable-archive](hang-95-limited-token-in-unreadable-archive.md): A Go client with a token that is limited to topics waits for the archive
- [hang-96-fast-lagging-server-wins-every-race](hang-96-fast-lagging-server-wins-every-race.md): A Go client never reached a slow server beside a fast one that lags
- [hang-100-kafkajs-stays-with-failed-follower](hang-100-kafkajs-stays-with-failed-follower.md): A kafkajs consumer stayed with a failed follower
- [hang-101-large-produce-on-small-gateway](hang-101-large-produce-on-small-gateway.md): A large Produce never succeeded on a small gateway
- [hang-102-delayed-metadata-of-new-topic](hang-102-delayed-metadata-of-new-topic.md): The first record of a topic waited behind an upload with `acks=0`
- [hang-103-delayed-metadata-exceeds-client-timeout](hang-103-delayed-metadata-exceeds-client-timeout.md): Delayed Metadata exceeds a short timeout of librdkafka
- [hang-104-kafkajs-between-partitioned-gateways](hang-104-kafkajs-between-partitioned-gateways.md): kafkajs never left two partitioned gateways
- [hang-110-duplicate-announced-after-move](hang-110-duplicate-announced-after-move.md): After a move of most voters, a duplicate's address replaced a running voter's
- [hang-111-promise-110-single-moves](hang-111-promise-110-single-moves.md): Voters that moved one at a time, or moved back, were taken for a copy
- [hang-120-abandoned-cursor-writers](hang-120-abandoned-cursor-writers.md): Abandoned writes kept a contended cursor blocked
- [hang-121-tail-exits-without-a-leader](hang-121-tail-exits-without-a-leader.md): A tail exited while members answered that they had no leader
- [hang-130-reboot-during-dns-outage](hang-130-reboot-during-dns-outage.md): A voter that reboots during a DNS outage waits for its end
- [hang-140-unsynced-batch-after-restart](hang-140-unsynced-batch-after-restart.md): A restarted voter never received a batch again
- [hang-141-backlog-refuses-short-deadlines](hang-141-backlog-refuses-short-deadlines.md): A backlog got a Go client's appends with short deadlines refused
- [hang-142-compressed-produce-shares-one-deadline](hang-142-compressed-produce-shares-one-deadline.md): The parts of a compressed Produce share one deadline
- [hang-143-fetch-waits-for-its-own-memory](hang-143-fetch-waits-for-its-own-memory.md): Consumers that started together on small gateways received nothing
- [hang-150-unflushed-index-behind-the-log](hang-150-unflushed-index-behind-the-log.md): No voter served a checkpoint, because a rebuilt index was never flushed
- [hang-160-overload-burst](hang-160-overload-burst.md): A burst of retrying producers can fail appends
- [hang-161-sarama-retries](hang-161-sarama-retries.md): sarama used up its retries after a broken connection
- [hang-162-single-moves-after-a-relocation](hang-162-single-moves-after-a-relocation.md): A gateway rejected single moves after one voter had seen a relocation
- [hang-163-cancelled-backlog](hang-163-cancelled-backlog.md): A backlog of cancelled calls did not drain on a slow link
- [hang-210-resends-without-acks-deadlock](hang-210-resends-without-acks-deadlock.md): Resends with `acks=0` deadlocked a small gateway
- [hang-211-large-requests-refuse-each-other](hang-211-large-requests-refuse-each-other.md): Large Produce requests made each other fail
- [hang-212-follower-with-blocked-kafka-port](hang-212-follower-with-blocked-kafka-port.md): franz-go and sarama stay with a follower that they cannot reach
- [hang-220-no-voter-stays-verified](hang-220-no-voter-stays-verified.md): A gateway rejects single moves after one voter has missed every other voter's recovery
- [hang-230-expired-appends-free-the-window](hang-230-expired-appends-free-the-window.md): A queue in front of the leader outlasted the timeout and sustained itself
- [hang-240-leaderless-member-hides-archive-failure](hang-240-leaderless-member-hides-archive-failure.md): A member without a leader hid a failed archive from a tail
- [hang-250-ready-before-index](hang-250-ready-before-index.md): a replaced voter was ready long before its index let it lead
- [hang-270-silent-name-server](hang-270-silent-name-server.md): A restarted voter waits for a silent name server
- [hang-280-key-read-with-until-discards-its-page](hang-280-key-read-with-until-discards-its-page.md): A read by key with an end time discarded its page
- [hang-281-parallel-key-reads-on-a-slow-link](hang-281-parallel-key-reads-on-a-slow-link.md): The parallel reads of a key starve its first batch on a slow link
- [hang-282-heap-zeroed-at-start](hang-282-heap-zeroed-at-start.md): Some starts of a voter zeroed 1 GiB
- [hang-283-copy-back-reads-two-pages](hang-283-copy-back-reads-two-pages.md): A copy back that started inside a Kafka batch read two pages for each record
- [hang-284-long-round-trip-makes-replies-overdue](hang-284-long-round-trip-makes-replies-overdue.md): A long round trip makes replies overdue
- [hang-285-restart-of-a-copys-voter](hang-285-restart-of-a-copys-voter.md): The restart of a copy's voter retired the original's voters
- [hang-286-stale-relocation-baseline](hang-286-stale-relocation-baseline.md): The baseline of an earlier move hides a verified peer
- [hang-287-superseded-directory-refuted](hang-287-superseded-directory-refuted.md): An intact directory is refuted by incarnations that a copy gave it
- [hang-288-moved-voter-withholds-a-committed-batch](hang-288-moved-voter-withholds-a-committed-batch.md): A moved voter waited to copy a batch of which it had the only good copy
- [hang-290-interrupted-recovery-keeps-former-addresses](hang-290-interrupted-recovery-keeps-former-addresses.md): A restart during a recovery kept addresses in use among the former ones
- [hang-310-requests-in-parts-deadlock](hang-310-requests-in-parts-deadlock.md): Produce requests in parts deadlocked a small gateway
- [hang-320-cancelled-dependents-refuse-other-calls](hang-320-cancelled-dependents-refuse-other-calls.md): Cancelled `AppendAfter` calls stopped the other appends of a Go client
- [hang-321-pause-makes-replies-overdue](hang-321-pause-makes-replies-overdue.md): A gateway's pause made replies overdue
- [hang-322-slow-disks-make-replies-overdue](hang-322-slow-disks-make-replies-overdue.md): Slow disks made a distant gateway's replies overdue
- [hang-330-cancelled-dependent-backlog](hang-330-cancelled-dependent-backlog.md): A backlog of cancelled `AppendAfter` calls does not drain on a slow link
- [hang-340-slow-dns-binds-former-address](hang-340-slow-dns-binds-former-address.md): Slow DNS left a restarted voter on its former IP address
- [hang-451-read-ignores-timeout](hang-451-read-ignores-timeout.md): `read` ignored `--timeout` while members had no leader
- [hang-470-stored-copy-incarnations-refute-voter](hang-470-stored-copy-incarnations-refute-voter.md): An intact voter is refuted by the incarnations that a copy gave its peers
- [hang-510-calls-fail-in-map-order](hang-510-calls-fail-in-map-order.md): A Producer above its window stalls after a move
- [hang-551-producers-of-one-client-stall](hang-551-producers-of-one-client-stall.md): Several Producers of one client stall after a move
- [promise-1-first-follower-read-without-quorum](promise-1-first-follower-read-without-quorum.md): A member's first follower read needed a quorum
- [promise-2-intact-events-beside-lost-object](promise-2-intact-events-beside-lost-object.md): An unreadable archive failed reads that did not need it
- [promise-3-upload-without-quorum](promise-3-upload-without-quorum.md): A secure upload omitted results
- [promise-4-payload-limit](promise-4-payload-limit.md): An append whose topics alternate is too large (a documented limit)
- [promise-5-fast-path-write-timeout](promise-5-fast-path-write-timeout.md): The HTTP fast path kept a client that did not read
- [promise-6-expired-tokens](promise-6-expired-tokens.md): Expired tokens made no room
- [promise-7-no-free-inodes](promise-7-no-free-inodes.md): Disks without free inodes were reported as stalled
- [promise-8-examples-stop](promise-8-examples-stop.md): The Go uploader and the erasure example stopped on ordinary input
- [promise-9-advice-to-start-running-voters](promise-9-advice-to-start-running-voters.md): `recover` and the dashboard advised starting voters that ran
- [promise-10-dashboard-statements](promise-10-dashboard-statements.md): The dashboard misstated four things
- [promise-11-bench-verification](promise-11-bench-verification.md): `bench` failed on a healthy cluster
- [promise-12-dev-after-sigkill](promise-12-dev-after-sigkill.md): `dev` failed right after a SIGKILL
- [promise-13-corrupt-inode](promise-13-corrupt-inode.md): A corrupt inode stopped the scrubber without a report
- [promise-14-unbudgeted-bounds](promise-14-unbudgeted-bounds.md): The bounds of runs exceeded --index-memory
- [promise-15-takeover-by-older-process](promise-15-takeover-by-older-process.md): `recover --take-over` could not reach an older process
- [promise-20-blocked-replica-disqualifies-healthy-voters](promise-20-blocked-replica-disqualifies-healthy-voters.md): One replica with blocked paths disqualified the healthy voters
- [promise-60-small-lists-wait-for-large-slots](promise-60-small-lists-wait-for-large-slots.md): Small lists of cursors failed on a distant gateway
- [promise-61-large-cursor-lists](promise-61-large-cursor-lists.md): Large lists of cursors fail on a distant gateway
- [promise-70-rolling-switch-to-host-names](promise-70-rolling-switch-to-host-names.md): A rolling switch to host names was recorded as a move
- [promise-71-false-mismatch-of-voter](promise-71-false-mismatch-of-voter.md): A voter called a healthy peer foreign for good
- [promise-72-empty-prune-pattern](promise-72-empty-prune-pattern.md): An empty `--pattern` pruned cursors of every name
- [promise-110-returning-voter](promise-110-returning-voter.md): A replaced voter did not retire after a move and a return
- [promise-111-denied-object-of-another-cluster](promise-111-denied-object-of-another-cluster.md): One unreadable object of another cluster stopped a restore
- [promise-112-denied-newest-object](promise-112-denied-newest-object.md): A denied newest object of another cluster stopped `restore`
- [promise-120-prune-of-running-pipe-consumer](promise-120-prune-of-running-pipe-consumer.md): `cursors prune` deleted the cursor of a running pipe consumer
- [promise-130-advice-to-start-no-voter](promise-130-advice-to-start-no-voter.md): The status advised starting an empty list of voters, or attesting
- [promise-200-contradicted-voter-accepts-attestation](promise-200-contradicted-voter-accepts-attestation.md): A voter accepted the attestation that its warning called false
- [promise-220-switch-during-archive-outage](promise-220-switch-during-archive-outage.md): A switch to host names during an archive outage is recorded as a move
- [promise-240-different-lists-under-previous-leader](promise-240-different-lists-under-previous-leader.md): Lists with different prefixes wait for each other on a distant gateway
- [promise-241-read-outlasts-timeout](promise-241-read-outlasts-timeout.md): `Client.Read` could outlast `Config.Timeout`
- [promise-260-prune-deletes-cursors-of-joining-group](promise-260-prune-deletes-cursors-of-joining-group.md): `cursors prune` deleted the cursors of a Kafka group that joined while it ran
- [promise-261-tail-exits-during-loss-of-quorum](promise-261-tail-exits-during-loss-of-quorum.md): `tail --cursor` and `tail --since` exited during a loss of the quorum
- [promise-270-renewed-ca-certificate](promise-270-renewed-ca-certificate.md): An own CA's renewed certificate could not be installed
- [promise-271-issue-drops-shared-hosts](promise-271-issue-drops-shared-hosts.md): `credentials issue` dropped the shared host names
- [promise-272-second-renewal-by-name](promise-272-second-renewal-by-name.md): `token renew NAME` worked only once
- [promise-284-short-timeout-beside-silent-voters](promise-284-short-timeout-beside-silent-voters.md): A tail with a short timeout exits beside silent voters
- [promise-285-running-voter-cancels-takeover](promise-285-running-voter-cancels-takeover.md): A running old voter cancels the takeover of a slow replacement
- [promise-286-attestation-before-the-comparison](promise-286-attestation-before-the-comparison.md): For 3 s, voters accepted an attestation beside a conflict
- [promise-302-diverged-voter-accepts-attestation](promise-302-diverged-voter-accepts-attestation.md): A voter accepted an attestation although a handshake had contradicted its log
- [promise-401-attestation-beside-conflict-and-unanswered-fence](promise-401-attestation-beside-conflict-and-unanswered-fence.md): A voter with an unanswered fence accepted an attestation beside a conflict
- [promise-413-renewed-ca-certificate-selection](promise-413-renewed-ca-certificate-selection.md): `renew --ca-cert` installed the old certificate, or one that was not yet valid
- [promise-443-verify-sparse-index](promise-443-verify-sparse-index.md): `verify` ignored damaged sparse index files
- [promise-452-tail-beside-restarted-members](promise-452-tail-beside-restarted-members.md): A tail exited beside restarted members that answered `no_quorum`
- [promise-453-tail-since-after-suspension](promise-453-tail-since-after-suspension.md): `tail --since FUTURE` exited after its own suspension
- [promise-471-incomplete-restored-copy-names-no-voter](promise-471-incomplete-restored-copy-names-no-voter.md): After an interrupted copy of a restored directory, the status named no voter
- [promise-491-refused-takeover-omits-missing-voters](promise-491-refused-takeover-omits-missing-voters.md): The refusal of a takeover said that all other voters answer
- [promise-501-empty-directory-of-another-cluster](promise-501-empty-directory-of-another-cluster.md): the refusal at another cluster's empty directory did not name `--cluster-id`
- [promise-503-expired-certificate-beside-renewed-one](promise-503-expired-certificate-beside-renewed-one.md): `renew --ca-cert` refused a file with the renewed certificate and the expired one
- [promise-511-tail-with-timeout-of-one-second](promise-511-tail-with-timeout-of-one-second.md): A tail with a timeout of 1 s exits beside silent voters (open)
- [promise-520-distant-voters-miss-confirmation](promise-520-distant-voters-miss-confirmation.md): Distant voters never report a missing predecessor
- [promise-521-held-founder-not-named](promise-521-held-founder-not-named.md): Founders named no voter while one could not check the archive
- [promise-530-read-times-out-on-partitioned-members](promise-530-read-times-out-on-partitioned-members.md): `read` times out on partitioned members before it tries a healthy one (open)
- [promise-531-cursor-on-slow-terminal](promise-531-cursor-on-slow-terminal.md): `tail --cursor` on a slow terminal did not save what it had printed before a signal
- [limit-1-unconfirmed-end-of-a-page](limit-1-unconfirmed-end-of-a-page.md): A follower page did not say that its end was unconfirmed
- [limit-2-delayed-cursor-write](limit-2-delayed-cursor-write.md): A delayed HTTP cursor write overwrote a later one
- [limit-3-restore-keeps-conflicting-append](limit-3-restore-keeps-conflicting-append.md): Restore keeps an append whose retry got a conflict
- [limit-4-dependent-in-separate-request](limit-4-dependent-in-separate-request.md): A dependent in a separate request is stored after a conflict
- [limit-5-slow-clock-in-bare-majority](limit-5-slow-clock-in-bare-majority.md): One slow clock froze timestamps while two voters were down
- [limit-6-kafkajs-repartitioned-retry](limit-6-kafkajs-repartitioned-retry.md): kafkajs stores a keyless record twice, and one partition then fails
- [limit-7-clock-step-of-single-voter](limit-7-clock-step-of-single-voter.md): A single voter's clock step put timestamps in the future
- [limit-10-outdated-archive](limit-10-outdated-archive.md): Restore accepts an outdated copy of the archive
- [checkpoint-file-lost-in-rename](checkpoint-file-lost-in-rename.md): A checkpoint was installed without one of its files
- [feed-idle-gateway-test-race](feed-idle-gateway-test-race.md): The test of an idle gateway raced with its first confirmation
- [kafka-list-groups-calls-live-group-empty](kafka-list-groups-calls-live-group-empty.md): ListGroups called a live group Empty
- [kafka-paused-gateway-unwraps-too-high](kafka-paused-gateway-unwraps-too-high.md): A paused gateway unwrapped a Kafka sequence too high
- [killed-restore](killed-restore.md): A killed restore left a directory that passed for a voter's
- [restore-damaged-tail](restore-damaged-tail.md): restore dropped the damaged last batches of a source
- [restore-of-older-cluster](restore-of-older-cluster.md): Restoring an older cluster forgot those in between
- [s3-listing-and-region](s3-listing-and-region.md): Any XML passed for an empty bucket
- [stale-missed-fence](stale-missed-fence.md): The status blamed healthy voters for a missed fence
- [token-expiry-after-clock-step](token-expiry-after-clock-step.md): A cached grant outlived its expiry after a clock step
- [unreadable-batch-passes-for-equal-history](unreadable-batch-passes-for-equal-history.md): An unreadable archived batch passed for an equal history
- [hang-920-group-consumer-resumes-late](hang-920-group-consumer-resumes-late.md): A franz-go group consumer resumed late after an outage
- [hang-1321-late-follower-adds-load](hang-1321-late-follower-adds-load.md): A follower without enough CPU time made itself later
- [hang-1660-hang-1661-waits-of-restarted-voters](hang-1660-hang-1661-waits-of-restarted-voters.md): Two waits of restarted voters
- [hang-1700-hang-1701-franz-go-keeps-stale-node-ids](hang-1700-hang-1701-franz-go-keeps-stale-node-ids.md): franz-go consumers kept a stale node ID
- [hang-1860-lost-candidate-refuses-catch-up](hang-1860-lost-candidate-refuses-catch-up.md): A candidate that cannot hear the winner stops copying the log
- [audit-of-padding-and-stripes](audit-of-padding-and-stripes.md): An audit of padding, stripes and the leader's new commit
- [audit-of-the-trail-and-the-restructuring](audit-of-the-trail-and-the-restructuring.md): Audit of the audit trail, the restructuring and two Kafka fixes
- [hang-1284-limited-token-after-trim](hang-1284-limited-token-after-trim.md): A released client with a limited token could not reconnect after a trim
- [hang-1740-new-client-and-revocation-list](hang-1740-new-client-and-revocation-list.md): A new client did not retry on a member without the list of revoked tokens
- [hang-1900-forwarded-verified-number](hang-1900-forwarded-verified-number.md): A forwarded append made an intact voter count as lost
- [audit-of-the-last-changes-to-the-core](audit-of-the-last-changes-to-the-core.md): Hang-2120, and an audit of identity, history and the releases
- [hang-1901-hang-1902-waits-beside-two-lost-disks](hang-1901-hang-1902-waits-beside-two-lost-disks.md): Hang-1901, hang-1902: Two waits beside two lost disks
- [last-audit-of-kafka-clients](last-audit-of-kafka-clients.md): The last audit of Kafka's clients
- [audit-at-peak-load](audit-at-peak-load.md): Audit at peak load, at the highest rate and in overload
- [hang-2260-voters-wait-for-an-unknown-attestation](hang-2260-voters-wait-for-an-unknown-attestation.md): All voters wait beside an attested epoch that three of them lack
- [wrong-2102-failed-record-is-stored-late](wrong-2102-failed-record-is-stored-late.md): A failed record of kafkajs or kafka-python was stored late
- [loss-3001-cursor-below-the-start](loss-3001-cursor-below-the-start.md): A cursor that was created below the start protected nothing
- [loss-3002-partition-without-commit](loss-3002-partition-without-commit.md): A trim deleted a group's records in a partition without a commit
- [wrong-3003-partition-start](wrong-3003-partition-start.md): A consumer that had lost nothing got `OFFSET_OUT_OF_RANGE`
- [wrong-3004-guessed-earliest-offset](wrong-3004-guessed-earliest-offset.md): ListOffsets guessed the earliest offset
- [wrong-3005-commit-of-trimmed-offset](wrong-3005-commit-of-trimmed-offset.md): A reset to the earliest offset committed a trimmed one
- [wrong-3006-untrimmed-topic-reported-as-trimmed](wrong-3006-untrimmed-topic-reported-as-trimmed.md): A topic that had lost nothing was reported as trimmed
- [wrong-3007-prune-of-idle-worker](wrong-3007-prune-of-idle-worker.md): `cursors prune` deleted the cursor of an idle worker
- [hang-3008-tail-cursor-below-the-start](hang-3008-tail-cursor-below-the-start.md): `tail --cursor` created its cursor below the start
- [hang-3009-prune-after-trim](hang-3009-prune-after-trim.md): `cursors prune` failed once a trim had passed a group
- [hang-3010-java-group-after-upgrade](hang-3010-java-group-after-upgrade.md): A Java group that had read everything stopped every trim
- [hang-3011-examples-in-trimmed-log](hang-3011-examples-in-trimmed-log.md): The examples failed in a trimmed log
- [wrong-3020-full-producer-table](wrong-3020-full-producer-table.md): A full table of Kafka producers stalled them, and its eviction removed fences
- [wrong-3021-renumbered-records](wrong-3021-renumbered-records.md): A version conflict made librdkafka store another record twice
- [hang-3022-epoch-wrap](hang-3022-epoch-wrap.md): librdkafka was refused for ever after 32,768 epochs
- [hang-3023-kafkajs-after-trim](hang-3023-kafkajs-after-trim.md): kafkajs failed for ever after a trim of its last batch
- [hang-3024-trimmed-partitions-wait](hang-3024-trimmed-partitions-wait.md): Each trimmed partition delayed librdkafka by 5 s
- [hang-3025-resend-of-trimmed-request-id](hang-3025-resend-of-trimmed-request-id.md): The resend of a trimmed request ID blocked its partition
- [hang-3026-kafka-python-throttle](hang-3026-kafka-python-throttle.md): A throttle time stalled kafka-python
- [loss-3030-read-errors-destroy-state](loss-3030-read-errors-destroy-state.md): Read errors destroyed the state of a trimmed log
- [loss-3031-restore-tries-one-checkpoint](loss-3031-restore-tries-one-checkpoint.md): One damaged byte emptied the restore of a trimmed log
- [loss-3032-no-checkpoint-after-lost-object](loss-3032-no-checkpoint-after-lost-object.md): A trim past a lost object led to no checkpoint
- [loss-3033-clone-deletes-objects-of-idle-original](loss-3033-clone-deletes-objects-of-idle-original.md): A clone without a fork deleted the objects of an idle original
- [loss-3034-single-voter-below-a-mount-point](loss-3034-single-voter-below-a-mount-point.md): A single voter archived below an unmounted mount point
- [loss-3035-restored-cluster-lacks-deleted-objects](loss-3035-restored-cluster-lacks-deleted-objects.md): A restored cluster started without objects that were deleted meanwhile
- [loss-3036-failed-write-of-synced](loss-3036-failed-write-of-synced.md): A failed write of `synced` hid a lost segment
- [wrong-3037-unused-object-hides-lost-one](wrong-3037-unused-object-hides-lost-one.md): An unused object hid a lost one from the plan
- [wrong-3038-listing-resumes-after-a-key](wrong-3038-listing-resumes-after-a-key.md): One 503 made the plan of an intact archive end at offset 0
- [wrong-3039-verify-reports-trimmed-objects](wrong-3039-verify-reports-trimmed-objects.md): `archive verify` reported a parent's trimmed objects as lost
- [wrong-3040-restore-counts-deleted-objects](wrong-3040-restore-counts-deleted-objects.md): `restore` counted deleted objects
- [hang-3041-first-object-needs-deleted-predecessor](hang-3041-first-object-needs-deleted-predecessor.md): The first object of a trimmed log needed its deleted predecessor
- [hang-3042-restore-refuses-offered-end](hang-3042-restore-refuses-offered-end.md): A restore refused an end that its plan offered
- [hang-3043-retention-needs-the-oldest-object](hang-3043-retention-needs-the-oldest-object.md): A retention never started after the loss of the oldest object
- [hang-3044-listing-of-empty-pages](hang-3044-listing-of-empty-pages.md): Delete markers stopped deletions, and one 503 ended a restore
- [hang-3045-missing-key-is-denied](hang-3045-missing-key-is-denied.md): Nothing was archived if a missing key got 403
- [promise-3046-archiver-keeps-initial-names](promise-3046-archiver-keeps-initial-names.md): Renamed voters stopped scrubbing, and started no archive
- [loss-3050-creation-without-the-parents-archive](loss-3050-creation-without-the-parents-archive.md): Creation without the parents archive
- [loss-3051-uncommitted-tail-hides-later-events](loss-3051-uncommitted-tail-hides-later-events.md): Uncommitted tail hides later events
- [loss-3052-later-events-without-a-manifest](loss-3052-later-events-without-a-manifest.md): Later events without a manifest
- [loss-3053-failed-creation-completes-later](loss-3053-failed-creation-completes-later.md): Failed creation completes later
- [loss-3054-two-successors-acknowledge](loss-3054-two-successors-acknowledge.md): Two successors acknowledge
- [loss-3055-superseded-cluster-beside-slow-archive](loss-3055-superseded-cluster-beside-slow-archive.md): Superseded cluster beside slow archive
- [loss-3056-superseded-cluster-confirms-state-writes](loss-3056-superseded-cluster-confirms-state-writes.md): Superseded cluster confirms state writes
- [wrong-3057-version-of-lost-event](wrong-3057-version-of-lost-event.md): A restored cluster accepted the version of a lost event
- [wrong-3058-copy-drops-cursor-moves](wrong-3058-copy-drops-cursor-moves.md): The copy after a failover stored results without their cursor moves
- [wrong-3059-copy-stores-trimmed-events](wrong-3059-copy-stores-trimmed-events.md): The copy after a failover stored trimmed events again
- [wrong-3060-bench-ignores-cluster-id](wrong-3060-bench-ignores-cluster-id.md): `bench` ignored the pinned cluster ID
- [wrong-3061-commands-follow-a-copy-to-production](wrong-3061-commands-follow-a-copy-to-production.md): Commands follow a copy to production
- [wrong-3062-superseded-gateway-stays-ready](wrong-3062-superseded-gateway-stays-ready.md): Superseded gateway stays ready
- [hang-3063-import-stops-at-versions](hang-3063-import-stops-at-versions.md): An import could not pass a version that the destination did not expect
- [hang-3064-revocation-in-staging-locks-out-production](hang-3064-revocation-in-staging-locks-out-production.md): Revocation in staging locks out production
- [wrong-3070-writes-without-a-ticket](wrong-3070-writes-without-a-ticket.md): Late writes of writers and settings
- [wrong-3071-last-event-inside-an-append](wrong-3071-last-event-inside-an-append.md): `last=1` returned the first event of an append
- [wrong-3072-topics-that-a-batch-does-not-list](wrong-3072-topics-that-a-batch-does-not-list.md): Topics after a batch's first 1,000
- [hang-3073-cursor-moves-starve-writes](hang-3073-cursor-moves-starve-writes.md): Cursor moves starved `cursors set` and `set-owner`
- [security-3080-upload-outlasts-revocation](security-3080-upload-outlasts-revocation.md): An upload kept appending after `token revoke`
- [security-3081-throttled-append-outlasts-revocation](security-3081-throttled-append-outlasts-revocation.md): A throttled Kafka batch was stored 17 s after the revocation
- [security-3082-one-voters-list](security-3082-one-voters-list.md): A restarted voter admitted a revoked admin token
- [security-3083-revocation-during-archive-outage](security-3083-revocation-during-archive-outage.md): A restore lost a revocation of which the command gave no sign
- [security-3084-full-list-undoes-revocation](security-3084-full-list-undoes-revocation.md): In a full token list, a renewal undid a revocation
- [security-3085-renewal-drops-quota](security-3085-renewal-drops-quota.md): `token renew NAME` dropped a quota
- [hang-3090-cursor-saves-use-up-reserve](hang-3090-cursor-saves-use-up-reserve.md): Cursor saves used up the reserve of full disks
- [hang-3091-trim-never-frees-first-full-voters](hang-3091-trim-never-frees-first-full-voters.md): A trim never freed the voters that had filled first
- [hang-3092-small-disks-stay-full](hang-3092-small-disks-stay-full.md): Small disks stayed full after an outage of the archive
- [hang-3093-restart-keeps-unused-version-files](hang-3093-restart-keeps-unused-version-files.md): A restart filled the disks with unused files of versions
- [hang-3094-two-copies-of-version-files](hang-3094-two-copies-of-version-files.md): A lagging voter needed space for two copies of its version files
- [crash-3095-metadata-is-encoded-before-its-reservation](crash-3095-metadata-is-encoded-before-its-reservation.md): Kafka metadata took a gateway of 128 MiB to 343 MiB
- [crash-3096-version-tables-exceed-memory-limit](crash-3096-version-tables-exceed-memory-limit.md): Tables of key versions exceeded the memory limit
- [crash-3097-large-appends-exceed-gateway-memory](crash-3097-large-appends-exceed-gateway-memory.md): 30 appends of 4 MB take a gateway of 128 MiB beyond its limit
- [hang-3102-duplicates-use-the-quota](hang-3102-duplicates-use-the-quota.md): An upload under a quota never finished behind a proxy
- [hang-3103-quota-starves-producers](hang-3103-quota-starves-producers.md): Some producers of a shared quota got no turn
- [hang-3104-successors-of-refused-append-wait](hang-3104-successors-of-refused-append-wait.md): A refused append's successors waited until their deadlines
- [hang-3105-evicted-chain](hang-3105-evicted-chain.md): The leader evicted a chain that was in use
- [promise-3106-forbidden-probe](promise-3106-forbidden-probe.md): A client with a request ID prefix stayed on a slow gateway
- [wrong-3110-dial-ends-before-its-context](wrong-3110-dial-ends-before-its-context.md): `cluster create` called running voters unreachable
- [wrong-3111-dashboard-ignores-trim](wrong-3111-dashboard-ignores-trim.md): The dashboard called a trimmed append uncommitted
- [wrong-3112-usage-of-topics](wrong-3112-usage-of-topics.md): The busiest topics had wrong rates
- [wrong-3113-uncounted-quota-refusals](wrong-3113-uncounted-quota-refusals.md): The dashboard missed a quota's refusals, and advised a needless upgrade
- [wrong-3114-status-names-no-member-to-upgrade](wrong-3114-status-names-no-member-to-upgrade.md): `status` named no member to upgrade
- [hang-3115-quota-token-during-upgrade](hang-3115-quota-token-during-upgrade.md): A token with a quota was created during an upgrade
- [hang-3116-distant-gateways-without-zones](hang-3116-distant-gateways-without-zones.md): Gateways in a distant region were never ready without zones
- [loss-3120-outage-without-acks](loss-3120-outage-without-acks.md): An outage dropped records with acks=0
- [loss-3121-dropped-sector-and-attestation](loss-3121-dropped-sector-and-attestation.md): An attestation loses an event of which a disk has dropped a sector
- [wrong-3122-resend-after-timeout](wrong-3122-resend-after-timeout.md): librdkafka stored acknowledged records twice after a timeout
- [hang-3130-preferred-leader-with-slow-link](hang-3130-preferred-leader-with-slow-link.md): A preferred leader with a slow link kept leading
- [hang-3131-drain-leaves-only-slow-gateway](hang-3131-drain-leaves-only-slow-gateway.md): A drain left only an unready slow gateway
- [promise-3132-transfer-to-distant-voter](promise-3132-transfer-to-distant-voter.md): A transfer to a distant voter elected another
- [promise-3133-transfer-counted-as-needless-election](promise-3133-transfer-counted-as-needless-election.md): A transfer counted as a needless election
- [promise-3134-unstable-preferred-voter](promise-3134-unstable-preferred-voter.md): An unstable preferred voter made leadership flap
- [promise-3135-delay-transfer-suspends-leader-zones](promise-3135-delay-transfer-suspends-leader-zones.md): A transfer for delay suspended `leader-zones`
- [wrong-3200-line-after-history-mismatch](wrong-3200-line-after-history-mismatch.md): A line was stored although its predecessor got `history_mismatch`
- [wrong-3201-read-with-until-gets-trimmed](wrong-3201-read-with-until-gets-trimmed.md): A read with `until` got `trimmed` above the start of the log
- [wrong-3202-event-after-until](wrong-3202-event-after-until.md): A lookup that a trim overtook returned an event from after its `until`
- [wrong-3220-concurrent-kafkajs-producers](wrong-3220-concurrent-kafkajs-producers.md): kafkajs producers that sent at once stored records twice
- [promise-3221-compressed-batches-exceed-quota](promise-3221-compressed-batches-exceed-quota.md): Compressing Kafka producers exceeded a byte quota
- [promise-3222-kafkajs-stays-with-paused-gateway](promise-3222-kafkajs-stays-with-paused-gateway.md): A kafkajs producer stays with a paused gateway
- [loss-3223-repeated-values-after-purge](loss-3223-repeated-values-after-purge.md): After a purge, franz-go lost records that repeated earlier values
- [wrong-3224-commit-hides-trimmed-records](wrong-3224-commit-hides-trimmed-records.md): A commit after a trim hid a Kafka group's loss
- [wrong-3225-upgrade-hides-trimmed-records](wrong-3225-upgrade-hides-trimmed-records.md): The rise to feature level 5 hid a Kafka group's loss
- [hang-3240-batch-start-at-old-leader](hang-3240-batch-start-at-old-leader.md): An upgraded gateway stored no Kafka record with a request ID at a v0.4.0 leader
- [loss-3241-uncommitted-tail-hides-commit-from-plan](loss-3241-uncommitted-tail-hides-commit-from-plan.md): An uncommitted tail hid a commit from the restore's plan
- [hang-3243-older-backup-needs-deleted-object](hang-3243-older-backup-needs-deleted-object.md): The restore of an older backup needed a deleted object
- [loss-3244-release-of-running-cluster-without-manifest](loss-3244-release-of-running-cluster-without-manifest.md): `archive release --force` accepted a running v0.3.0 cluster, and never ended
- [wrong-3245-saved-search-returns-trimmed-offset](wrong-3245-saved-search-returns-trimmed-offset.md): An interrupted Kafka search by time kept returning a trimmed offset
- [wrong-3246-renamed-voter-counts-as-down](wrong-3246-renamed-voter-counts-as-down.md): A renamed voter fired `QuorlogVoterDown`
- [hang-3247-replica-of-earlier-restore-refuses-trims](hang-3247-replica-of-earlier-restore-refuses-trims.md): In a cluster that v0.3.0 restored, only the leader executed a trim
- [hang-3248-earlier-command-leaves-fork-without-writes](hang-3248-earlier-command-leaves-fork-without-writes.md): `cluster fork --supersede` of v0.4.0 exited with 0, and the fork confirmed no write
- [wrong-3300-leader-read-during-replay](wrong-3300-leader-read-during-replay.md): A leader read showed trimmed events while the leader replayed its log
- [loss-3340-superseded-cluster-without-archive-flag](loss-3340-superseded-cluster-without-archive-flag.md): Superseded cluster without archive flag
- [wrong-3420-smaller-dashboard-faults](wrong-3420-smaller-dashboard-faults.md): Smaller faults of the dashboard
- [wrong-3421-damage-inferred-from-text](wrong-3421-damage-inferred-from-text.md): A voter's damage was inferred from the text of its warnings
- [loss-3440-retention-passes-running-group](loss-3440-retention-passes-running-group.md): The retention removed records that a running group had yet to read
- [wrong-3441-incomplete-search-reports-false-loss](wrong-3441-incomplete-search-reports-false-loss.md): A trim whose search ends early reports a loss that did not happen (open)
- [wrong-3442-leader-without-state](wrong-3442-leader-without-state.md): A leader without its replicated state showed trimmed events
- [hang-3460-member-behind-trim-reaches-no-leader](hang-3460-member-behind-trim-reaches-no-leader.md): A member that was behind a trim reached no leader
- [loss-3480-trim-overtakes-formation-of-rehearsal](loss-3480-trim-overtakes-formation-of-rehearsal.md): A trim deleted a rehearsal's objects between its check and its formation
- [hang-3500-gateway-with-a-minority-of-lists](hang-3500-gateway-with-a-minority-of-lists.md): A restarted gateway that reached only two distant voters never served
- [wrong-3501-restarted-voter-shown-as-unreachable](wrong-3501-restarted-voter-shown-as-unreachable.md): `status` and `recover` called a running voter unreachable
- [security-3502-copy-of-a-list-counts-twice](security-3502-copy-of-a-list-counts-twice.md): A wiped voter's copy of a stale list completed the majority
- [security-3503-revocation-check-stops-at-old-voter](security-3503-revocation-check-stops-at-old-voter.md): During an upgrade, `token revoke` did not check the archive
- [loss-3504-outage-without-acks-with-tokens](loss-3504-outage-without-acks-with-tokens.md): With credentials, an outage still dropped records with acks=0
- [loss-3505-bind-mount-of-unmounted-directory](loss-3505-bind-mount-of-unmounted-directory.md): A single voter trusted a bind mount of an unmounted directory
- [hang-3506-late-mount-after-a-trim](hang-3506-late-mount-after-a-trim.md): After a trim, a single voter never accepted the late mount
- [hang-3507-slow-manifest-blames-a-copy](hang-3507-slow-manifest-blames-a-copy.md): Slow writes of the manifest stopped all deletions
- [loss-3508-clone-with-shorter-interval](loss-3508-clone-with-shorter-interval.md): A clone with a shorter interval deleted the objects of a running original
- [wrong-3540-short-pause-refuses-kafkajs](wrong-3540-short-pause-refuses-kafkajs.md): A short pause made kafkajs repeat and reorder records
- [wrong-3541-short-pause-reorders-kafkajs](wrong-3541-short-pause-reorders-kafkajs.md): A short pause reordered the sends of kafkajs
- [loss-3542-cut-off-gateway-holds-producer](loss-3542-cut-off-gateway-holds-producer.md): A gateway that was cut off kept its producer with acks=0
- [loss-3543-outage-without-acks-with-tokens](loss-3543-outage-without-acks-with-tokens.md): With credentials, an outage still dropped records with acks=0
- [loss-3544-named-franz-after-purge](loss-3544-named-franz-after-purge.md): franz-go under another name lost repeated values after a purge
- [wrong-3545-distant-kafkajs-fleet](wrong-3545-distant-kafkajs-fleet.md): kafkajs producers far from the voters stored records twice
- [hang-3100-hang-3107-hang-3108-backlogs](hang-3100-hang-3107-hang-3108-backlogs.md): A backlog costs far more than the fault that caused it
- [hang-3101-versioned-producers-collapse](hang-3101-versioned-producers-collapse.md): Many producers of new versioned keys collapse the goodput
- [hang-2160-new-voter-without-batches-refuses-attestation](hang-2160-new-voter-without-batches-refuses-attestation.md): A new voter without batches refuses an attestation
- [loss-3580-old-name-passes-recreated-group](loss-3580-old-name-passes-recreated-group.md): A name from an earlier trim passed a recreated group
- [loss-3581-passed-partition-stays-unprotected](loss-3581-passed-partition-stays-unprotected.md): A recovered group stayed unprotected in its idle partitions
- [hang-3582-named-cursor-stops-retention-again](hang-3582-named-cursor-stops-retention-again.md): Passing the cursor that the status named did not release the retention
- [wrong-3583-wide-append-raises-partition-starts](wrong-3583-wide-append-raises-partition-starts.md): One wide append put complete consumers out of range
- [wrong-3584-trimmed-period-ends-at-log-start](wrong-3584-trimmed-period-ends-at-log-start.md): A period whose end was trimmed ended at the start of the log
- [loss-3600-unfinished-successor-counts-as-replacement](loss-3600-unfinished-successor-counts-as-replacement.md): An unfinished successor counts as the replacement
- [loss-3601-copy-starts-after-the-common-history](loss-3601-copy-starts-after-the-common-history.md): The copy of lost events starts after the common history
- [hang-3602-resent-kafka-record-stops-the-copy](hang-3602-resent-kafka-record-stops-the-copy.md): A resent Kafka record stops the copy of lost events
- [hang-3603-superseded-cluster-fails-token-list](hang-3603-superseded-cluster-fails-token-list.md): `token list` fails on a superseded cluster
- [wrong-3604-zero-cluster-id-skips-version-check](wrong-3604-zero-cluster-id-skips-version-check.md): A zero `cluster_id` skips the check of expected versions
- [loss-3640-trimmed-clone-captures-gateway](loss-3640-trimmed-clone-captures-gateway.md): A gateway followed another history once that was trimmed
- [hang-3641-read-until-on-full-disks](hang-3641-read-until-on-full-disks.md): A read with an end time never ended on full disks
- [hang-3642-retention-behind-cursor-on-full-disks](hang-3642-retention-behind-cursor-on-full-disks.md): On full disks, the cursor that stopped the retention could not move
- [promise-3643-slow-gateway-after-leader-changes](promise-3643-slow-gateway-after-leader-changes.md): A slow gateway was ready for good after a few changes of leader
- [loss-3680-intact-voter-leaves-its-epoch](loss-3680-intact-voter-leaves-its-epoch.md): An intact voter left its epoch, and then confirmed a clone's directories
- [loss-3700-year-in-group-id](loss-3700-year-in-group-id.md): The retention removed unread records of a group with a year in its ID
- [security-3701-padding-outlives-trim](security-3701-padding-outlives-trim.md): A retried event's bytes outlive its trim (open)
- [wrong-3702-wrong-3709-last-batches-are-only-in-memory](wrong-3702-wrong-3709-last-batches-are-only-in-memory.md): Kafka records are stored twice after an index flush and a restart (open)
- [wrong-3703-conflict-refuses-stored-records](wrong-3703-conflict-refuses-stored-records.md): A request ID conflict refuses Kafka records that are stored (open)
- [wrong-3704-franz-repeats-log-after-restore](wrong-3704-franz-repeats-log-after-restore.md): franz-go reads the whole log again after a restore (open)
- [wrong-3705-high-watermark-falls](wrong-3705-high-watermark-falls.md): Kafka's high watermark is too high by 1 in an outage (open)
- [wrong-3706-copies-in-two-forms](wrong-3706-copies-in-two-forms.md): An import repeats Kafka records that two copies name differently (open)
- [wrong-3707-eventsource-repeats-event](wrong-3707-eventsource-repeats-event.md): Node's eventsource repeats an event after a cut inside its id line (open)
- [security-3708-clients-accept-cross-signed-certificates](security-3708-clients-accept-cross-signed-certificates.md): Clients accept old certificates if the new CA has cross-signed the old one (open)
- [wrong-3710-append-hides-deleted-objects-of-rehearsal](wrong-3710-append-hides-deleted-objects-of-rehearsal.md): One append made `cluster create` succeed on a rehearsal without its first events
- [wrong-3660-repeated-create-fails-in-archive-outage](wrong-3660-repeated-create-fails-in-archive-outage.md): A repeated `cluster create` on a running rehearsal fails in an outage of the archive (open)
- [hang-3661-random-group-id-stops-retention](hang-3661-random-group-id-stops-retention.md): Groups with random IDs stopped the retention
- [loss-3662-passed-partition-with-offset-stays-unprotected](loss-3662-passed-partition-with-offset-stays-unprotected.md): A recovered group stayed unprotected in an idle partition with an offset
- [hang-3663-slow-index-blocks-first-kafkajs-send](hang-3663-slow-index-blocks-first-kafkajs-send.md): With slow index reads, a kafkajs producer's first send timed out at every retry
