package io.revmirror.protocol.admin;

/** Asks any node for its {@link NodeStatus}. */
public record StatusRequest() implements AdminRequest {}
