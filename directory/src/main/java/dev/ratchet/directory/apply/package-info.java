/**
 * Applies replicated changes to the store, as live batches or as bulk portions. A change is
 * appended to its entries without reading them.
 */
package dev.ratchet.directory.apply;
