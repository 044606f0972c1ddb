/** A server's settings: one table of keys that feeds the config file, the options and the help. */
package dev.ratchet.server.config;
