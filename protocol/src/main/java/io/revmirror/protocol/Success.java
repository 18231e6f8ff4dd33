package io.revmirror.protocol;

/** The reply to a request that succeeded and has no result. */
public record Success() implements Message {}
