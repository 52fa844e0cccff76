# Prometheus alert rules for one organization's nodes. Scrape them every 15 s or more often, as the job "lace".
groups:
  - name: lace
    rules:
      - alert: LaceNodeDown
        expr: up{job="lace"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          action: Restart or replace the node. Appends stop if a second node fails or restarts.

      - alert: LaceSiblingMissing
        # It covers a node whose target discovery has dropped, and a cut link.
        expr: min by (job) (lace_links{kind="sibling"}) < 2 unless on (job) up{job="lace"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A node lacks a link to a sibling.
          action: Run lace status. Start the missing node, or restore the network between the nodes.

      - alert: LaceAllNodesDown
        # Stopped nodes export no metric, so no other critical alert can fire. Discovery may also drop their targets.
        expr: max by (job) (up{job="lace"}) == 0 or absent(up{job="lace"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node answers scrapes.
          action: Start the nodes, or restore the network between them and Prometheus.

      - alert: LaceNodeNotReady
        expr: lace_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready."
          action: Read /readyz on the node, which names what it waits for.

      - alert: LaceQuorumLost
        expr: max by (job) (lace_quorum) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node has a quorum, so appends fail.
          action: Bring back the stopped nodes, or restore the network between the nodes.

      - alert: LaceNoNodeReady
        # Heartbeats need no disk and no key, so nodes that can store or sign nothing still know a leader.
        expr: max by (job) (lace_ready) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node is ready, so clients are not served.
          action: Run lace status, which names what each node waits for, such as a hanging disk.

      - alert: LacePeerLag
        # The minimum ignores bursts. At peak load, 45,000 blocks are one second of traffic.
        expr: min_over_time(lace_peer_lag_blocks[1m]) > 45000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value | humanize }} blocks that {{ $labels.peer }} advertises."
          action: Check the node's CPU, disk and network. If only one peer is ahead, its claim may be false.

      - alert: LaceSlow
        # The maximum joins slowdowns that recur within a minute. LaceNodeDown and LaceSiblingMissing cover a silent node.
        expr: max by (job, cause, subject) (max_over_time(lace_slowdown{cause!~"silent_node|peer_link"}[1m])) == 1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.subject }} is slow ({{ $labels.cause }})."
          action: Run lace status, which gives the times and what to check. The cause "stage" is the effect of any other.

      - alert: LaceSlowPeer
        expr: max by (job, subject) (max_over_time(lace_slowdown{cause="peer_link"}[1m])) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Round trips to {{ $labels.subject }} take much longer than usual."
          action: Run lace status --links. Check the route to that member, or ask it whether its nodes are overloaded.

      - alert: LaceAppendLatency
        expr: histogram_quantile(0.99, sum by (job, le) (rate(lace_stage_duration_seconds_bucket{stage="append"}[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of the appends take over {{ $value | humanizeDuration }}."
          action: Run lace status --times, and compare the stages and the nodes.

      - alert: LaceNoPeers
        expr: sum by (job) (lace_links{kind!="sibling"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node is connected to another organization.
          action: Check the firewall, the mesh certificates and the organization's standing in the roster.

      - alert: LaceEquivocation
        # Proofs never expire, so the alert covers the hour after the count grows. Comparing with the
        # earlier maximum keeps a restart from firing it again.
        expr: >
          max by (job) (lace_evidence_proofs)
          > max by (job) (max_over_time(lace_evidence_proofs[1d] offset 1h) or 0 * lace_evidence_proofs)
        labels: { severity: critical }
        annotations:
          summary: A member signed conflicting blocks.
          action: Run lace evidence, and review the decisions that reference the offender's blocks.

      # An honest member sponsors a few branches of each offender, and what an importer has left at its nodes.
      - alert: LaceForkImport
        expr: max by (job, sponsor) (lace_allowance_used_ratio) >= 0.5
        labels: { severity: critical }
        annotations:
          summary: "Member {{ $labels.sponsor }} has used {{ $value | humanizePercentage }} of its allowance for others' forks."
          action: At 100% its blocks may be deferred. Ask the governors to revoke it if it brought the forks first, or else to raise its quota.

      - alert: LaceWithheldHeads
        expr: max by (job) (lace_withheld_heads) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The organization holds more forks than it can bring to the other members, so decision states may differ.
          action: Ask the governors to revoke the importer and to raise the organization's quota.

      # An honest member stops at 0.5.
      - alert: LaceMemberNearQuota
        expr: max by (job, creator) (lace_quota_used_ratio) > 0.625
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.creator }} has used {{ $value | humanizePercentage }} of its storage quota."
          action: Its blocks are deferred at 100%. Contact it, or ask the governors to revoke it.

      - alert: LaceOwnQuota
        expr: max by (job) (lace_own_quota_used_ratio) >= 0.25
        labels: { severity: warning }
        annotations: &quota_annotations
          summary: "The organization has used {{ $value | humanizePercentage }} of its storage quota, and cannot append at 50%."
          action: Append less, restore the links to the peers, or ask the governors to raise the quota.

      - alert: LaceOwnQuota
        expr: max by (job) (lace_own_quota_used_ratio) >= 0.45
        labels: { severity: critical }
        annotations: *quota_annotations

      - alert: LaceBarred
        expr: max by (job) (lace_barred) == 1
        labels: { severity: critical }
        annotations:
          summary: The organization is convicted or revoked.
          action: Run lace status for the reason.

      - alert: LaceReloadFailed
        expr: lace_reload_failed == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has refused its new certificates, keys or tokens, and uses the earlier ones."
          action: Correct the file that lace status names, and reload. A restart would use the refused files.

      - alert: LaceRetiredKeyPresent
        expr: lace_removable_signing_keys > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still holds a retired signing key."
          action: Destroy every copy of the key that lace status names, and run lace reload.

      - alert: LaceCertificateExpiresSoon
        expr: (lace_certificate_expiry_timestamp_seconds - time()) / 86400 < 30
        labels: { severity: warning }
        annotations: &certificate_annotations
          summary: 'The {{ $labels.certificate }} certificate of {{ $labels.instance }} has {{ $value | printf "%.0f" }} days left.'
          action: Issue a new certificate and reload the node.

      - alert: LaceCertificateExpiresSoon
        expr: (lace_certificate_expiry_timestamp_seconds - time()) / 86400 < 7
        labels: { severity: critical }
        annotations: *certificate_annotations

      # Absent while the available space does not shrink. The 6-hour window smooths catch-up and compaction.
      - record: instance:lace_disk_left:days
        expr: lace_disk_available_bytes / (-deriv(lace_disk_available_bytes[6h]) > 0) / 86400

      - alert: LaceDiskFillsSoon
        expr: instance:lace_disk_left:days < 14
        for: 1h
        labels: { severity: warning }
        annotations: &disk_annotations
          summary: 'The disk of {{ $labels.instance }} has {{ $value | printf "%.0f" }} days left.'
          action: Enlarge the data directory's file system, or add an archive. Without one, the node keeps every header.

      - alert: LaceDiskFillsSoon
        expr: instance:lace_disk_left:days < 2
        for: 10m
        labels: { severity: critical }
        annotations: *disk_annotations

      - alert: LaceBackupIsOld
        expr: lace_backup_age_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Records and erasures have not reached the continuous backup for {{ $value | humanizeDuration }}, says {{ $labels.instance }}."
          action: Run lace status, which names the cause. Restore the store, or give all three nodes the same archive.key_file. The first upload of a long log also raises it.

      - alert: LaceInboxKeyOverdue
        expr: lace_inbox_key_overdue_seconds > 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "An inbox key should have been replaced or erased {{ $value | humanizeDuration }} ago, says {{ $labels.instance }}."
          action: The leader's log names the cause. Check that it can append, and that all three nodes have the same inbox.rotation_interval and time.

      - alert: LaceStampsAreLate
        expr: lace_stamp_delay_seconds > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "This notary's stamps are {{ $value | humanizeDuration }} late, says {{ $labels.instance }}."
          action: Run lace status, which names the cause. Give all three nodes notary.enabled and the right time. Until then, other members' records get later dates.

      - alert: LaceSiteAway
        expr: lace_site_away == 1 or lace_site_mismatch == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "New records at {{ $labels.instance }} may reach only one of two sites."
          action: Start the node of the second site, restore its links, or give all three nodes the same mesh.sites. Until then, the loss of the first site loses records.

      - alert: LaceDiscardedData
        expr: lace_discarded_data == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} started with a disk from before a restore, and has moved its content aside."
          action: Destroy discarded/ in its data directory, since no erasure reaches it. Keep its access log if you need that.

      - alert: LaceDiskFull
        expr: lace_disk_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, and the node stores no more blocks."
          action: Enlarge the data directory's file system. Appends fail once a second node is full or down, and so can erasures and content reads.

      - alert: LaceNodeStalled
        expr: max without (cause) (lace_stall_seconds) > 300
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has exposed no block of another member for five minutes, although it is behind."
          action: Run lace status for the cause.

      - alert: LaceSigningStopped
        expr: lace_signing_alarm == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has stopped signing."
          action: Run lace status for the cause. Check for a second cluster or another holder of the signing key.

      - alert: LacePublicationStalled
        # The minimum ignores the blocks of the last minute. A barred member publishes nothing.
        expr: >
          max by (job) (lace_own_published_sequence) < max by (job) (min_over_time(lace_own_committed_sequence[1m]))
          unless max by (job) (lace_barred) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No node has published the own blocks after sequence {{ $value | printf "%.0f" }}, although they are committed.
          action: Run lace status, and read the leader's log. Check the signing key, its hardware module and the disks.

      - alert: LaceCorruptionNotRepaired
        expr: lace_damaged_ranges + lace_pending_content_repairs > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has corrupted data that no other node has supplied."
          action: Check the links to its siblings, and replace its disk.

      - alert: LaceArchiveFailed
        expr: lace_archive_failed == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} fails or is damaged."
          action: Run lace status for the cause. Old blocks may be unreadable, and new ones fill the local disk.

      - alert: LaceIncompatibleRelease
        expr: increase(lace_version_mismatches_total[5m]) > 0 or increase(lace_unreadable_messages_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} shares no protocol version with a neighbor, or gets data that it cannot read."
          action: Run lace status and read the log for the cause. Whoever runs the earlier release must upgrade.

      - alert: LaceStorageFailure
        expr: increase(lace_storage_failures_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A write or fsync failed on {{ $labels.instance }}."
          action: Read the node's log, and free space or replace the disk. The node retries by itself.

      - alert: LaceRevokedGovernor
        expr: lace_revoked_governors > 0
        labels: { severity: critical }
        annotations:
          summary: "A revoked member is still a governor at {{ $labels.instance }}."
          action: Have the governors revoke that member again, which removes its key.

      - alert: LaceVoidAmendment
        expr: delta(lace_void_amendments[1d]) > 0 or increase(lace_lost_amendments_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "An amendment has lost its effect at {{ $labels.instance }}."
          action: Run lace status, and have the governors in office sign that change again.
