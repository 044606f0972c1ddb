/** What directory values mean: the schema, matching rules, names, filters and entry checks. */
package dev.ratchet.schema;
