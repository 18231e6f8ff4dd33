package io.revmirror.bench.operations;

/** The arguments of one call, prepared outside the timed loop. */
record Sample(int id, int group, byte[] rawKey, String textKey) {}
