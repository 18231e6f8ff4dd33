package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.Table;
import java.io.File;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.ser.std.ToStringSerializer;

class JacksonVersionTest {
  interface Expiring {}

  @JsonNaming(SnakeCaseStrategy.class)
  record Grant(Long expiresAt) implements Expiring {}

  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonNaming(SnakeCaseStrategy.class)
  @interface SnakeCase {}

  @SnakeCase
  interface Bundled {}

  @Test
  void jackson3MapperHonorsItsAnnotations() throws IOException {
    assertThat(
            TestCodecs.createCodec(JacksonVersion.JACKSON_3, Grant.class)
                .decode(TestCodecs.toJson("{'expires_at':5}")))
        .isEqualTo(new Grant(5L));
  }

  @Test
  void jackson2MapperRefusesJackson3AnnotationsAtAnyDepth() {
    record Box<T>(T value, Box<T> next) {}
    record Nested(Map<String, List<Box<Grant[]>>> grants) {}
    record Component(@JsonSerialize(using = ToStringSerializer.class) long serial) {}
    record Inherited(long expiresAt) implements Bundled {}
    final class GrantList extends ArrayList<Grant> {}
    record Polymorphic(@JsonSubTypes(@JsonSubTypes.Type(Grant.class)) Expiring value) {}
    for (Class<?> type :
        List.of(
            Grant.class,
            Grant[].class,
            GrantList.class,
            Nested.class,
            Component.class,
            Inherited.class,
            Polymorphic.class)) {
      assertThatThrownBy(() -> Table.ofJson("", type), "%s", type)
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("pass a Jackson 3 mapper");
    }
    ObjectMapper mapper = new ObjectMapper();
    mapper.registerSubtypes(Grant.class);
    assertThatThrownBy(() -> Table.ofJson("", Expiring.class, mapper))
        .hasMessageContaining("$Grant uses @tools.jackson");
  }

  @Test
  void jackson3MapperRefusesJackson2AnnotationsWithoutACounterpart() throws IOException {
    @com.fasterxml.jackson.databind.annotation.JsonNaming(
        com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Old(long expiresAt) {}
    @com.fasterxml.jackson.databind.annotation.JsonNaming(
        com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class)
    @JsonNaming(SnakeCaseStrategy.class)
    record Both(long expiresAt) {}
    assertThatThrownBy(() -> Table.ofJson("", Old.class, new JsonMapper()))
        .hasMessageContaining("pass a Jackson 2 mapper");
    for (JacksonVersion version : JacksonVersion.values()) {
      assertThat(TestCodecs.createCodec(version, Both.class).encode(new Both(5)))
          .isEqualTo(TestCodecs.toJson("{'expires_at':5}"));
    }
  }

  @Test
  void refusesAnObjectThatIsNotAMapper() {
    assertThatThrownBy(() -> Table.ofJson("", Grant.class, JsonMapper.builder()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("JsonMapper$Builder");
  }

  @ParameterizedTest
  @CsvSource({
    "com.fasterxml.jackson, /tools/jackson/",
    "tools.jackson, /com/fasterxml/jackson/core/jackson-databind/"
  })
  void programCompilesAndRunsWithOneVersion(
      String usedPackage, String excludedPath, @TempDir Path directory) throws Exception {
    Path source = directory.resolve("Main.java");
    Files.writeString(
        source,
        """
        import io.revmirror.client.Table;
        import io.revmirror.client.ValueCodec;

        record Grant(String user) {}

        @SuppressWarnings("unchecked")
        void main() throws Exception {
          var table = Table.ofJson("", Grant.class, new %s.databind.ObjectMapper());
          table.getClass().getDeclaredMethods(); // Spring does this with every bean.
          var field = table.getClass().getDeclaredField("codec");
          field.setAccessible(true);
          var codec = (ValueCodec<Grant>) field.get(table);
          IO.print(new String(codec.encodeUpdate("{\\"x\\":1}".getBytes(), new Grant("ann"))));
        }
        """
            .formatted(usedPackage));
    List<String> classPath =
        new ArrayList<>(List.of(System.getProperty("java.class.path").split(File.pathSeparator)));
    assertThat(classPath.removeIf(entry -> entry.contains(excludedPath))).isTrue();

    String launcher = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(
                launcher, "-cp", String.join(File.pathSeparator, classPath), source.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(TestCodecs.toSingleQuoted(process.getInputStream().readAllBytes()))
        .endsWith("{'x':1,'user':'ann'}");
    assertThat(process.waitFor()).isZero();
  }
}
