/**
 * A made-up hospital of any size. Every entry is a function of the seed and its index, so an answer
 * can be checked without holding the directory in memory.
 */
package dev.ratchet.bench.hospital;
