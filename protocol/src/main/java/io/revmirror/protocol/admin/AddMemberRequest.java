package io.revmirror.protocol.admin;

import io.revmirror.protocol.cluster.Member;

/**
 * Asks the leader to add a learner and, if {@code member} is a voter, to promote it once caught up.
 */
public record AddMemberRequest(Member member) implements AdminRequest {}
