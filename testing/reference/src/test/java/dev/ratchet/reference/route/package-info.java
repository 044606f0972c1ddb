/** The ways in which clients get entries. Each must give what a search of everything gives. */
package dev.ratchet.reference.route;
