package io.revmirror.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.attribute.CodeAttribute;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks that the build has run {@code .mvn/InliningLimiter.java} on the intended classes. */
class InliningLimitTest {
  @Test
  void commitPathHasNoLargeMethodThatTheJvmInlines() throws IOException {
    assertThat(readCodeLengths("transaction/TransactionRun.class"))
        .isNotEmpty()
        .noneMatch(InliningLimitTest::isLargeAndInlined);
  }

  @Test
  void readPathIsUnchanged() throws IOException {
    assertThat(readCodeLengths("replica/ReplicaBackend.class"))
        .anyMatch(InliningLimitTest::isLargeAndInlined);
  }

  private static boolean isLargeAndInlined(int codeLength) {
    return codeLength > 60 && codeLength <= 325;
  }

  private static List<Integer> readCodeLengths(String resourceName) throws IOException {
    try (InputStream input = ClientContext.class.getResourceAsStream(resourceName)) {
      return ClassFile.of().parse(input.readAllBytes()).methods().stream()
          .flatMap(method -> method.code().stream())
          .map(code -> ((CodeAttribute) code).codeLength())
          .toList();
    }
  }
}
