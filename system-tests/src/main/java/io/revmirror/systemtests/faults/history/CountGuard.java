package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/** A guard: {@code selection} matches at most {@code maxCount} rows after the commit. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record CountGuard(Selection selection, long maxCount) {}
