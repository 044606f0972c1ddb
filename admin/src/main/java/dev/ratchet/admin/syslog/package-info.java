/** Sends the audit log to a syslog collector over TLS (RFC 5425). */
package dev.ratchet.admin.syslog;
