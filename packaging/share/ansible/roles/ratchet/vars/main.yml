ratchet_for_no_server:
  - credentials-authority/ca-key.pem
  - credentials-authority/ca.crt
  - credentials/admin-password

ratchet_host_options: "--host {{ ([inventory_hostname, ansible_facts.nodename] + ratchet_aliases) | unique | map('quote') | join(' --host ') }}"
