- name: Check the volume's variables
  ansible.builtin.assert:
    that:
      - ratchet_volume_key | length == 1
      - ratchet_config.keys() | intersect(['data', 'credentials', 'audit-log']) | length == 0
    fail_msg: A volume needs one pin in ratchet_volume_key, and holds the data, the credentials and the audit log only in their usual places.
    quiet: true

- name: Install the tools for an encrypted volume
  ansible.builtin.apt:
    name: "{{ ratchet_volume_packages }}"
    install_recommends: false
    cache_valid_time: 86400
  when: ratchet_volume_packages | length > 0

- name: Make the volume
  ansible.builtin.command:
    argv:
      - /usr/lib/ratchet/lib/volume
      - create
      - "{{ ratchet_volume }}"
      - "{{ ratchet_volume_key | first }}"
      - "{{ ratchet_volume_key.values() | first | to_json }}"
    stdin: "{{ lookup('ansible.builtin.password', ratchet_safe + '/volume-recovery-key length=40 chars=ascii_letters,digits') }}"
    creates: /etc/default/ratchet-volume
  # Without these two, the recovery key would reach the plain disk, in the host's journal and in a copy of the task.
  no_log: true
  vars:
    ansible_pipelining: true
  register: ratchet_volume_made
  failed_when: false

- name: Check that it was made
  ansible.builtin.assert:
    that: ratchet_volume_made.rc == 0
    fail_msg: "{{ ratchet_volume_made.stderr | default('') }}"
    quiet: true

- name: Open the volume
  ansible.builtin.systemd:
    name: ratchet-volume
    enabled: true
    state: started

- name: Keep Ansible's own copies of the secrets on the volume
  ansible.builtin.set_fact:
    ansible_remote_tmp: /var/lib/ratchet-volume/tmp
