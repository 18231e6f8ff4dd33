package io.revmirror.engine.extract;

/** A number of index entries, and the total length of their index keys and row keys. */
record MemberSize(long memberCount, long byteCount) {
  static final MemberSize ZERO = new MemberSize(0, 0);

  MemberSize addSize(MemberSize other) {
    return new MemberSize(memberCount + other.memberCount, byteCount + other.byteCount);
  }

  /** Returns {@code byteCount} plus {@code overheadBytes} for each member. */
  long getTotalBytes(int overheadBytes) {
    return byteCount + memberCount * overheadBytes;
  }
}
