- name: Install Java and a time service
  ansible.builtin.apt:
    name: "{{ ratchet_system_packages }}"
    cache_valid_time: 86400
  when: ratchet_system_packages | length > 0

- name: Look for Ratchet
  ansible.builtin.stat:
    path: /usr/bin/ratchet
  register: ratchet_program

- name: Install Ratchet
  when: ratchet_upgrade | bool or not ratchet_program.stat.exists
  block:
    - name: Copy the package
      ansible.builtin.copy:
        src: "{{ ratchet_package }}"
        dest: /var/cache/ratchet.deb
        mode: "644"

    - name: Install the package
      ansible.builtin.apt:
        deb: /var/cache/ratchet.deb
        install_recommends: false

- name: Make a start-up cache, if the package's does not fit this Java
  ansible.builtin.command: runuser -u ratchet -- /usr/lib/ratchet/lib/renew-cache
  register: ratchet_cache
  changed_when: ratchet_cache.stdout != ''

- name: Set up the encrypted volume
  ansible.builtin.include_tasks: volume.yml
  when: ratchet_volume | length > 0
