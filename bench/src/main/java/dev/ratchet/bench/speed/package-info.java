/** Speed measurements that any LDAP server can be put through, with every answer checked. */
package dev.ratchet.bench.speed;
