# Sets up every host of the groups "ratchet" and "ratchet_archive". See docs/fleet.md.
- name: Set up Ratchet
  hosts: ratchet
  become: true
  any_errors_fatal: true
  gather_subset: [min]
  roles: [ratchet]

- name: Set up the archive
  hosts: ratchet_archive
  become: true
  gather_subset: [min]
  tasks:
    - name: Run the role's tasks for an archive
      ansible.builtin.import_role:
        name: ratchet
        tasks_from: archive.yml
