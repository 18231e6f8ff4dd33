package io.revmirror.protocol.admin;

/** Asks any node to recompute its digest and indexes. The reply is {@link VerifyReply}. */
public record VerifyRequest() implements AdminRequest {}
