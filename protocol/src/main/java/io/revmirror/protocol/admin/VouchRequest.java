package io.revmirror.protocol.admin;

import java.util.List;

/** Lets a node take part in a cold start without the members {@code absentIds}. */
public record VouchRequest(List<Integer> absentIds) implements AdminRequest {}
