# Prometheus alert rules for one cluster, all of whose servers are scraped under the job name "ratchet".
groups:
  - name: ratchet
    rules:
      - alert: RatchetContentDiffers
        expr: ratchet_differing_entries > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} and a peer hold the same changes but different entries."
          action: Run `ratchet verify`, and re-seed the server that is in the minority.
      - alert: RatchetDamaged
        expr: ratchet_disk_damaged == 1 unless delta(ratchet_seed_copied_bytes[2m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has damaged data, and finds no server to repair it from."
          action: Do not empty its disk. Follow "Damaged data" in docs/outages.md.
      - alert: RatchetFoundDamage
        expr: increase(ratchet_damage_found_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damage in its files."
          action: It repairs itself. Check its disk and its memory.
      - alert: RatchetRefusesWrites
        expr: ratchet_serving == 1 and ratchet_witness_in_reach == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no witness, so it cannot save writes."
          action: Check its network, and the servers in its site.
      - alert: RatchetDiskFull
        expr: ratchet_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has stopped taking changes, and its reads are going stale."
          action: Free some space. It carries on by itself.
      - alert: RatchetRemovedServerHasSecret
        expr: ratchet_removed_servers_with_secret > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} still accepts the cluster secret of a removed server."
          action: Replace the secret, as `ratchet status` says.
      - alert: RatchetAuditNotSent
        expr: ratchet_audit_syslog_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot send its audit log to the collector."
          action: Run ratchet status for the cause. Until it is mended, a revert of this server loses the lines that wait.
      - alert: RatchetAllDown
        expr: max(up{job="ratchet"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No server of the directory answers.
          action: Start them. If they run, check the way from Prometheus to their admin ports.
      - record: site:ratchet_open
        expr: max by (site) (ratchet_ldap_port_open * on (job, instance) group_left (site) ratchet_server_info)
      - alert: RatchetSiteClosed
        expr: site:ratchet_open == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No server of the site {{ $labels.site }} takes sign-ins."
          action: "`ratchet status` names what they wait for. `ratchet open-for-reads` opens one meanwhile."
      - alert: RatchetSiteSilent
        expr: max by (site) (ratchet_site_servers) unless on (site) ratchet_server_info and on () min(up{job="ratchet"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No server of the site {{ $labels.site }} answers."
          action: Check its WAN link first. Do not remove its servers, which may be serving on their own.
      - record: site:ratchet_cut_off
        expr: >
          max by (site) (ratchet_site_cut_off * on (job, instance) group_left (site) ratchet_server_info) == 1
          or (sum by (site) (ratchet_links_to_other_sites) == 0 and site:ratchet_open == 1 and on () max(ratchet_sites) > 1)
      - alert: RatchetSiteCutOff
        # If no other site is seen to be open, the fault may lie with those, and the rules above name them.
        expr: site:ratchet_cut_off and on () sum(site:ratchet_open) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The site {{ $labels.site }} is cut off, so its writes get no copy in another site."
          action: Check its WAN link. Neither revert nor remove its servers, which are serving on their own.
      - alert: RatchetWritesInOneSite
        expr: site:ratchet_cut_off and on () sum(site:ratchet_open) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "While the other sites are silent or closed, writes in {{ $labels.site }} get no copy in another site."
          action: Revert none of its servers until another site is back.
      - alert: RatchetSiteSplit
        # Each server misses only the other parts, so the smallest part misses more than are down.
        expr: >
          max by (site) (ratchet_site_mates_missing * on (job, instance) group_left (site) ratchet_server_info)
          > max by (site) (ratchet_site_servers) - count by (site) (ratchet_server_info and on (job, instance) ratchet_serving == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The site {{ $labels.site }} is split, so some of its servers may refuse clients."
          action: "`ratchet status` names the parts. Check the network between them, and blocked-peers."
      - alert: RatchetIsolated
        expr: ratchet_isolated == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no other server, so disabled users may still sign in there."
          action: Check its network, and the other servers.
      - alert: RatchetNotReady
        expr: ratchet_serving == 1 and ratchet_ready == 0 and ratchet_isolated == 0 and ratchet_drained == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but load balancers avoid it."
          action: "`ratchet status` says why."
      - alert: RatchetLeftDrained
        expr: ratchet_drained == 1
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has been drained for two hours."
          action: Run `ratchet drain --end` if its maintenance is over.
      - alert: RatchetDown
        expr: up{job="ratchet"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Start it, or `ratchet remove` it if it will never return.
      - alert: RatchetStuckAtGate
        expr: ratchet_serving == 0 unless delta(ratchet_applied_usn[2m]) > 0 unless delta(ratchet_seed_copied_bytes[2m]) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not serving and makes no progress."
          action: "`ratchet status` names the servers that it waits for."
      - alert: RatchetLagging
        # A minute of changes at 3,000 a second.
        expr: ratchet_serving == 1 and ratchet_lag_changes > 180000
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} changes behind."
          action: Check its disk, CPU and links.
      - alert: RatchetNoFreeIds
        expr: ratchet_serving == 1 and ratchet_ids_lacking == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no IDs left, so it cannot add entries."
          action: It needs to reach a majority of the voters, which `ratchet status` names.
      - alert: RatchetDiskFilling
        expr: predict_linear(ratchet_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within six hours."
          action: Add space, or shorten journal-retention.
      - alert: RatchetKeepsRestarting
        expr: increase(ratchet_run_failures_total[10m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps failing and starting again."
          action: Read its log.
      - alert: RatchetSlowSearches
        expr: histogram_quantile(0.99, rate(ratchet_ldap_duration_seconds_bucket{operation="search"}[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One search in a hundred on {{ $labels.instance }} takes over 50 ms."
          action: Look for unindexed searches, and check cache-size.
      - alert: RatchetCertificateExpiring
        # A short-lived certificate counts only in the last third of its life.
        expr: >-
          ratchet_certificate_expiry_timestamp_seconds - time() < 30 * 86400
          unless ratchet_certificate_expiry_timestamp_seconds - time()
          > (ratchet_certificate_expiry_timestamp_seconds - ratchet_certificate_start_timestamp_seconds) / 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}."
          action: Replace it, or renew it with `ratchet certificate`.
      - alert: RatchetClockOff
        expr: abs(ratchet_clock_seconds - timestamp(ratchet_clock_seconds)) > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."
          action: Step it, for it decides which of two concurrent writes wins. A memory snapshot leaves it behind.
      - alert: RatchetSecretUsed
        expr: increase(ratchet_secret_commands_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A command has used the cluster secret on {{ $labels.instance }}."
          action: Find its line in the audit log. Outside an emergency, run commands with --as.
      - alert: RatchetBackupOld
        # By the server's own clock. With no backup on record, the time is 0.
        expr: min(ratchet_clock_seconds - (ratchet_last_backup_timestamp_seconds != 0)) > 26 * 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: No good backup has been made for over a day.
          action: Run `ratchet backup`, and find out why its timer did not.
      - alert: RatchetNoBackup
        # A new or upgraded cluster has none on record until its first night.
        expr: max(ratchet_last_backup_timestamp_seconds) == 0
        for: 26h
        labels: { severity: warning }
        annotations:
          summary: The cluster has run for over a day, and has no good backup on record.
          action: Run `ratchet backup`, and enable ratchet-backup.timer on one server.
      - alert: RatchetConflicts
        expr: max(ratchet_conflicts) > 0
        for: 5m
        labels: { severity: info }
        annotations:
          summary: "Entries that lost a name or parent, or share a number: {{ $value }}."
          action: "`ratchet conflicts list` names them."
      - alert: RatchetReadOnlyStale
        expr: ratchet_read_only_linked == 0 or ratchet_read_only_stale_seconds > 60
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The read-only server {{ $labels.instance }} is cut off or far behind."
          action: Check its line and its log. It signs in its own people until its offline-limit.
      - alert: RatchetArchiveBehind
        # A server that is cut off does not hear the archive's reports, so one that does is enough.
        expr: max(ratchet_archive_behind) == 1 and time() - max(ratchet_archive_in_step_timestamp_seconds) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The archive is stopped or behind, so the latest writes could not be restored.
          action: "See its log. If it is gone for good, run `ratchet archive --retire`."
      - alert: RatchetArchiveGap
        expr: max(ratchet_archive_gap) == 1
        labels: { severity: warning }
        annotations:
          summary: The archive has had a gap within the last day.
          action: Its log says why, and which moments it cannot restore.
      - alert: RatchetReidentified
        # By the server's own clock, which a memory snapshot takes back too.
        expr: ratchet_clock_seconds - ratchet_identity_changed_timestamp_seconds < 600 or changes(ratchet_identity_changed_timestamp_seconds[10m]) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} was just reverted, restored, cloned or added."
          action: None, if that was intended.
