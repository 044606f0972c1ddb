# Each test lists every alert that fires, so a false one fails it too.
rule_files: [../../../../packaging/share/alerts.yml]
tests:
  - name: one server at the gate leaves its site open
    interval: 1m
    input_series:
      - { series: 'ratchet_server_info{job="ratchet", instance="a1", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_serving{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="a2", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="a2"}', values: 1+0x200 }
    promql_expr_test:
      - expr: &firing count by (alertname, severity, site, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="RatchetStuckAtGate", severity="warning", instance="a1"}', value: 1 }
  - name: a site with no open server pages within two minutes
    interval: 1m
    input_series:
      - { series: 'ratchet_server_info{job="ratchet", instance="a1", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="a2", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="a2"}', values: 0+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="b1", site="b"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="b1"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="RatchetSiteClosed", severity="critical", site="a"}', value: 1 }
  - name: nothing answers
    interval: 1m
    input_series:
      - { series: 'up{job="ratchet", instance="a1"}', values: 0+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="RatchetAllDown", severity="critical"}', value: 1 }
  - name: a WAN outage that hides a site pages for that site
    interval: 1m
    input_series:
      - { series: 'up{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'up{job="ratchet", instance="b1"}', values: 0+0x200 }
      - { series: 'ratchet_site_servers{site="a"}', values: 1+0x200 }
      - { series: 'ratchet_site_servers{site="b"}', values: 1+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="a1", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_site_cut_off{job="ratchet", instance="a1"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="RatchetSiteSilent", severity="critical", site="b"}', value: 1 }
          - { labels: '{alertname="RatchetWritesInOneSite", severity="warning", site="a"}', value: 1 }
          - { labels: '{alertname="RatchetDown", severity="warning", instance="b1"}', value: 1 }
  - name: a closed site does not make the open one page
    interval: 1m
    input_series:
      - { series: 'ratchet_server_info{job="ratchet", instance="a1", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_site_cut_off{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="b1", site="b"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="b1"}', values: 0+0x200 }
      - { series: 'ratchet_site_cut_off{job="ratchet", instance="b1"}', values: 0+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="RatchetSiteClosed", severity="critical", site="b"}', value: 1 }
          - { labels: '{alertname="RatchetWritesInOneSite", severity="warning", site="a"}', value: 1 }
  - name: a site that is in sight but cut off
    interval: 1m
    input_series:
      - { series: 'ratchet_server_info{job="ratchet", instance="a1", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_site_cut_off{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="b1", site="b"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="b1"}', values: 1+0x200 }
      - { series: 'ratchet_site_cut_off{job="ratchet", instance="b1"}', values: 0+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="c1", site="c"}', values: 1+0x200 }
      - { series: 'ratchet_ldap_port_open{job="ratchet", instance="c1"}', values: 1+0x200 }
      - { series: 'ratchet_site_cut_off{job="ratchet", instance="c1"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="RatchetSiteCutOff", severity="critical", site="c"}', value: 1 }
  - name: a stopped server is no split
    interval: 1m
    input_series:
      - { series: 'ratchet_site_servers{site="a"}', values: 3+0x200 }
      - { series: 'up{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'up{job="ratchet", instance="a3"}', values: 0+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="a1", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_serving{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_site_mates_missing{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="a2", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_serving{job="ratchet", instance="a2"}', values: 1+0x200 }
      - { series: 'ratchet_site_mates_missing{job="ratchet", instance="a2"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="RatchetDown", severity="warning", instance="a3"}', value: 1 }
  - name: servers that serve and miss each other are a split
    interval: 1m
    input_series:
      - { series: 'ratchet_site_servers{site="a"}', values: 2+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="a1", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_serving{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_site_mates_missing{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_server_info{job="ratchet", instance="a2", site="a"}', values: 1+0x200 }
      - { series: 'ratchet_serving{job="ratchet", instance="a2"}', values: 1+0x200 }
      - { series: 'ratchet_site_mates_missing{job="ratchet", instance="a2"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="RatchetSiteSplit", severity="critical", site="a"}', value: 1 }
  - name: a server that is alone
    interval: 1m
    input_series:
      - { series: 'ratchet_serving{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_ready{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_isolated{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_drained{job="ratchet", instance="a1"}', values: 0+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RatchetIsolated", severity="critical", instance="a1"}', value: 1 }
  - name: a server that is behind, beside a drained one
    interval: 1m
    input_series:
      - { series: 'ratchet_serving{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_ready{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_isolated{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_drained{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_serving{job="ratchet", instance="a2"}', values: 1+0x200 }
      - { series: 'ratchet_ready{job="ratchet", instance="a2"}', values: 0+0x200 }
      - { series: 'ratchet_isolated{job="ratchet", instance="a2"}', values: 0+0x200 }
      - { series: 'ratchet_drained{job="ratchet", instance="a2"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RatchetNotReady", severity="warning", instance="a1"}', value: 1 }
  - name: a drain that was forgotten
    interval: 1m
    input_series:
      - { series: 'ratchet_drained{job="ratchet", instance="a1"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - { labels: '{alertname="RatchetLeftDrained", severity="warning", instance="a1"}', value: 1 }
  - name: an empty reserve is a fault only where IDs were asked for
    interval: 1m
    input_series:
      - { series: 'ratchet_serving{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_ids_in_reserve{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_ids_lacking{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_serving{job="ratchet", instance="a2"}', values: 1+0x200 }
      - { series: 'ratchet_ids_in_reserve{job="ratchet", instance="a2"}', values: 0+0x200 }
      - { series: 'ratchet_ids_lacking{job="ratchet", instance="a2"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RatchetNoFreeIds", severity="warning", instance="a2"}', value: 1 }
  - name: faults of one server that page
    interval: 1m
    input_series:
      - { series: 'ratchet_serving{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_witness_in_reach{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_disk_full{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_removed_servers_with_secret{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_differing_entries{job="ratchet", instance="a1"}', values: 3+0x200 }
      - { series: 'ratchet_disk_damaged{job="ratchet", instance="a1"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="RatchetRefusesWrites", severity="critical", instance="a1"}', value: 1 }
          - { labels: '{alertname="RatchetRemovedServerHasSecret", severity="critical", instance="a1"}', value: 1 }
          - { labels: '{alertname="RatchetDiskFull", severity="critical", instance="a1"}', value: 1 }
          - { labels: '{alertname="RatchetContentDiffers", severity="critical", instance="a1"}', value: 1 }
          - { labels: '{alertname="RatchetDamaged", severity="critical", instance="a1"}', value: 1 }
  - name: a certificate of a week is new on one server and six days old on another
    interval: 1m
    input_series:
      - { series: 'ratchet_certificate_start_timestamp_seconds{job="ratchet", instance="a1"}', values: 0+0x200 }
      - { series: 'ratchet_certificate_expiry_timestamp_seconds{job="ratchet", instance="a1"}', values: 604800+0x200 }
      - { series: 'ratchet_certificate_start_timestamp_seconds{job="ratchet", instance="a2"}', values: -518400+0x200 }
      - { series: 'ratchet_certificate_expiry_timestamp_seconds{job="ratchet", instance="a2"}', values: 86400+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RatchetCertificateExpiring", severity="warning", instance="a2"}', value: 1 }
  - name: a read-only server is cut off
    interval: 1m
    input_series:
      - { series: 'ratchet_read_only_linked{job="ratchet", instance="r1"}', values: 1+0x200 }
      - { series: 'ratchet_read_only_stale_seconds{job="ratchet", instance="r1"}', values: 0+0x200 }
      - { series: 'ratchet_read_only_linked{job="ratchet", instance="r2"}', values: 0+0x200 }
      - { series: 'ratchet_read_only_stale_seconds{job="ratchet", instance="r2"}', values: 0+60x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RatchetReadOnlyStale", severity="warning", instance="r2"}', value: 1 }
  - name: a command uses the cluster secret on one server, and did so long ago on another
    interval: 1m
    input_series:
      - { series: 'ratchet_secret_commands_total{job="ratchet", instance="a1"}', values: 0+0x15 1+0x20 }
      - { series: 'ratchet_secret_commands_total{job="ratchet", instance="a2"}', values: 3+0x35 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RatchetSecretUsed", severity="warning", instance="a1"}', value: 1 }
  - name: an archive that has stopped after a gap warns of both
    interval: 1m
    input_series:
      - { series: 'ratchet_archive_behind{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_archive_gap{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_archive_in_step_timestamp_seconds{job="ratchet", instance="a1"}', values: 1+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="RatchetArchiveBehind", severity="warning"}', value: 1 }
          - { labels: '{alertname="RatchetArchiveGap", severity="warning"}', value: 1 }
  - name: a server that does not hear the archive's reports is no alert of the archive's
    interval: 1m
    input_series:
      - { series: 'ratchet_archive_behind{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_archive_in_step_timestamp_seconds{job="ratchet", instance="a1"}', values: 1+0x200 }
      - { series: 'ratchet_archive_in_step_timestamp_seconds{job="ratchet", instance="b1"}', values: 0+60x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
  - name: a new cluster has one night for its first backup
    interval: 5m
    input_series:
      - { series: 'ratchet_clock_seconds{job="ratchet", instance="a1"}', values: 0+300x330 }
      - { series: 'ratchet_last_backup_timestamp_seconds{job="ratchet", instance="a1"}', values: 0+0x330 }
    promql_expr_test:
      - expr: *firing
        eval_time: 25h
        exp_samples: []
      - expr: *firing
        eval_time: 27h
        exp_samples:
          - { labels: '{alertname="RatchetNoBackup", severity="warning"}', value: 1 }
  - name: the last backup grows older than a day
    interval: 1m
    input_series:
      - { series: 'ratchet_clock_seconds{job="ratchet", instance="a1"}', values: 0+60x200 }
      - { series: 'ratchet_last_backup_timestamp_seconds{job="ratchet", instance="a1"}', values: -90000+0x200 }
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples: []
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="RatchetBackupOld", severity="warning"}', value: 1 }
