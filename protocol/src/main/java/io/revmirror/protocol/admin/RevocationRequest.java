package io.revmirror.protocol.admin;

/** Makes every node refuse, or accept again, all certificates with {@code identityName}. */
public record RevocationRequest(String identityName, boolean revoked) implements AdminRequest {}
