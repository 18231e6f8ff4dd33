package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table cannot query an index on a member that its class only writes or only reads. */
class UnstoredIndexTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          Normalizing,      /domain,          true
          Normalizing,      /all,             true
          Normalizing,      /email,           false
          Normalizing,      /unknown/domain,  false
          Bean,             /defaults/roles,  true
          Bean,             /admin,           false
          ReadOnlyFlag,     /approved,        true
          SetterOnly,       /email,           true
          AllowSetters,     /email,           true
          RenamedParameter, /password_hash,   true
          IgnoredParameter, /pin,             true
          WriteOnly,        /hash,            true
          NestedWriteOnly,  /logins/hash,     true
          NestedWriteOnly,  /logins/0/hash,   true
          NestedWriteOnly,  /logins/name,     false
          Policy,           /rules/domain,    true
          Policy,           /named/a/domain,  true
          Policy,           /named/domain,    false
          Policy,           /rules/type,      false
          Flattened,        /by_domain,       true
          Flattened,        /by_email,        false
          ExternalTypeId,   /payload/name,    false
          Built,            /role,            true
          Built,            /roles,           false
          Node,             /neighbors/name,  false
          """)
  void refusesOnlyAnIndexOnAnUnstoredMember(String className, String pointer, boolean isRefused)
      throws ClassNotFoundException {
    Class<?> type = Class.forName(RoundTripClasses.class.getName() + "$" + className);
    IndexSpec index = IndexSpec.of("index", "k", IndexField.ofJson(pointer));
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<?> codec = TestCodecs.createCodec(version, type);
      Throwable failure = catchThrowable(() -> codec.checkIndex(index));
      if (isRefused) {
        assertThat(failure)
            .as("%s", version)
            .hasMessageContainingAll(pointer, "give the member a getter");
      } else {
        assertThat(failure).as("%s", version).isNull();
      }
    }
  }
}
