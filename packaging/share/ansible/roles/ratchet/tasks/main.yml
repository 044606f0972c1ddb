- name: Check the variables
  ansible.builtin.assert:
    that:
      - ratchet_package | length > 0
      - ratchet_site | string | length > 0
      - ratchet_founder == '' or ratchet_founder in ansible_play_hosts_all
      - ratchet_founder == '' or (ratchet_base + ratchet_ldif) | length > 0
    fail_msg: Set ratchet_package and ratchet_site. A ratchet_founder must be one of the hosts, and needs ratchet_base or ratchet_ldif.
    quiet: true

- name: Install
  ansible.builtin.import_tasks: install.yml

- name: Write the configuration
  ansible.builtin.template:
    src: ratchet.conf.j2
    dest: /etc/ratchet/ratchet.conf
    mode: "644"
    validate: ratchet settings check %s
  register: ratchet_file

- name: Check that the server can notice a revert
  ansible.builtin.command: ratchet token check --config /etc/ratchet/ratchet.conf
  changed_when: false
  when: ratchet_config.token | default('auto') != 'none'

- name: Found the directory
  ansible.builtin.include_tasks: found.yml
  when: inventory_hostname == ratchet_founder

- name: Give out the credentials
  ansible.builtin.import_tasks: credentials.yml

- name: Start the server
  ansible.builtin.systemd:
    name: ratchet
    enabled: true
    state: started
  register: ratchet_service

# A handler would restart all servers at once.
- name: Name the servers that need a restart
  ansible.builtin.debug:
    msg: "Its configuration has changed. Restart it with: ratchet maintain"
  when: ratchet_file is changed and ratchet_service is not changed

- name: Wait until the cluster is healthy
  ansible.builtin.command: ratchet status --unattended --check --wait {{ ratchet_wait }}
  changed_when: false
