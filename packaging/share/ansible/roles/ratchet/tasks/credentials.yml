- name: Check the safe
  ansible.builtin.assert:
    that: (ratchet_safe + '/credentials/cluster-secret.pem') is exists
    fail_msg: "{{ ratchet_safe }} has no cluster secret. For a new directory, add -e ratchet_founder=HOST."
    quiet: true

- name: Look for a certificate
  ansible.builtin.stat:
    path: /etc/ratchet/credentials/ldap.crt
  register: ratchet_certificate

- name: Issue a certificate for the host's own names
  ansible.builtin.command: >-
    ratchet certificate --authority {{ (ratchet_safe + '/credentials-authority') | quote }}
    --out {{ (ratchet_safe + '/hosts/' + inventory_hostname) | quote }} {{ ratchet_host_options }}
  delegate_to: localhost
  become: false
  when: not ratchet_certificate.stat.exists

# A server rewrites these when it rotates or renews, so its own may be newer than the safe's.
- name: Copy the credentials that the host lacks
  ansible.builtin.copy:
    src: "{{ ratchet_safe }}/{{ item }}"
    dest: /etc/ratchet/credentials/{{ item | basename }}
    owner: ratchet
    group: ratchet
    mode: "600"
    force: false
  diff: false
  loop:
    - credentials/cluster-secret.pem
    - credentials/ca.crt
    - hosts/{{ inventory_hostname }}/ldap.key
    - hosts/{{ inventory_hostname }}/ldap.crt
  when: item.startswith('credentials/') or not ratchet_certificate.stat.exists
