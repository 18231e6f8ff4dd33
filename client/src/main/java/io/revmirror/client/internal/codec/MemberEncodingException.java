package io.revmirror.client.internal.codec;

import java.io.IOException;

/** The mapper failed to encode the value of one member. */
public final class MemberEncodingException extends IOException {
  private static final long serialVersionUID = 1;

  private final MemberName member;

  public MemberEncodingException(MemberName member, Exception cause) {
    super(cause.getMessage(), cause);
    this.member = member;
  }

  MemberName getMember() {
    return member;
  }
}
