package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/** A guard: just before the commit, the row at {@code key} exists and has this {@code owner}. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record OwnerGuard(String key, String owner) {}
