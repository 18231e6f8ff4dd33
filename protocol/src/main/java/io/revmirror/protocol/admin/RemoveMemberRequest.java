package io.revmirror.protocol.admin;

/** Asks the leader to remove a member. Its id can never be used again. */
public record RemoveMemberRequest(int nodeId) implements AdminRequest {}
