package io.revmirror.server.validation;

/** Abandons a commit that would outdate a repeated {@link Evaluation}. It runs again afterward. */
public final class WriteLockedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  WriteLockedException() {
    super("the commit changes what an expensive operation has locked", null, false, false);
  }
}
