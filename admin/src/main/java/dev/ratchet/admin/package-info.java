/**
 * Each server's HTTP interface for operators: status, metrics, commands, backups and the web
 * console. It answers at the gate too, and nothing that a directory client needs depends on it.
 */
package dev.ratchet.admin;
