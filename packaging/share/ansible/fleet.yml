# Sets up every host of the group "ratchet". See docs/fleet.md.
- name: Set up Ratchet
  hosts: ratchet
  become: true
  any_errors_fatal: true
  gather_subset: [min]
  roles: [ratchet]
