package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks an assertion of the right behavior that fails because of a known issue or limit. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Fails unless {@code assertion} throws an {@link AssertionError} whose message contains {@code
   * expectedMessage}. Keep the set-up outside {@code assertion}.
   */
  public static void assertFails(String expectedMessage, ThrowingCallable assertion) {
    assertThatThrownBy(assertion, "a known issue; if it is fixed, remove it from the manual")
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedMessage);
  }
}
