# The safe gets the secret last. So a run that was cut short goes on, and a later one founds no second cluster.
- name: Found it, unless the safe has a cluster
  when: (ratchet_safe + '/credentials/cluster-secret.pem') is not exists
  block:
    - name: Run init
      ansible.builtin.command:
        cmd: >-
          runuser -u ratchet -- ratchet init --data {{ ratchet_config.data | default('/var/lib/ratchet/data') | quote }}
          --credentials /etc/ratchet/credentials {{ ratchet_host_options }}
          {{ '--ldif ' + ratchet_ldif | quote if ratchet_ldif else '--base ' + ratchet_base | quote }}
        chdir: /
        creates: /etc/ratchet/credentials/cluster-secret.pem

    - name: Make the safe
      ansible.builtin.file:
        path: "{{ ratchet_safe }}"
        state: directory
        mode: "700"
      delegate_to: localhost
      become: false

    - name: Put the keys into the safe
      ansible.builtin.fetch:
        src: /etc/ratchet/{{ item }}
        dest: "{{ ratchet_safe }}/{{ item }}"
        flat: true
      loop: "{{ ratchet_for_no_server + ['credentials/ca.crt', 'credentials/cluster-secret.pem'] }}"

- name: Delete the keys that belong on no server
  ansible.builtin.file:
    path: /etc/ratchet/{{ item }}
    state: absent
  loop: "{{ ratchet_for_no_server }}"
  when: (ratchet_safe + '/' + item) is exists
