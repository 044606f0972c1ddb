/** Hours of a shift change's writes, made in a minute, and the checks of what they leave. */
package dev.ratchet.bench.backlog;
