package dev.ratchet.reference.model;

/** A fact with the write that it came from. */
record Said<F extends Fact>(Write write, F fact) {}
