/** What the admin interface sends and receives, and how its two ends recognise each other. */
package dev.ratchet.admin.api;
