- name: Check the archive's variables
  ansible.builtin.assert:
    that:
      - ratchet_package | length > 0
      - ratchet_archive_key is exists
      - inventory_hostname not in groups['ratchet']
    fail_msg: An archive needs a host that is no server, ratchet_package, and the public key {{ ratchet_archive_key }}.
    quiet: true

- name: Install
  ansible.builtin.import_tasks: install.yml

# No server runs here, so only this brings the secret of `secret rotate`. The archive reads it again by itself.
- name: Copy the cluster secret and the public key
  ansible.builtin.copy:
    src: "{{ item.from }}"
    dest: /etc/ratchet/{{ item.to }}
    owner: ratchet
    group: ratchet
    mode: "600"
  diff: false
  loop:
    - { from: "{{ ratchet_safe }}/credentials/cluster-secret.pem", to: credentials/cluster-secret.pem }
    - { from: "{{ ratchet_archive_key }}", to: backup.pub }

- name: Write the archive's settings
  ansible.builtin.copy:
    content: |
      RATCHET_ARCHIVE_URLS=https://{{ ratchet_peers | join(':7390,https://') }}:7390
      RATCHET_ARCHIVE_KEPT={{ ratchet_archive_kept }}
    dest: /etc/default/ratchet-archive
    mode: "644"
  register: ratchet_archive_file

- name: Start the archive
  ansible.builtin.systemd:
    name: ratchet-archive
    enabled: true
    state: "{{ 'restarted' if ratchet_archive_file is changed else 'started' }}"
