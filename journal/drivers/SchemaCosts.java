import io.revmirror.server.schema.CompiledSchema;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Times checks, and compares the retained heap of compiled schemas with their estimate. Usage: java
 * -XX:+UseSerialGC -Xmx8g -cp 'INSTALLATION/lib/*' SchemaCosts.java
 */
final class SchemaCosts {
  void main() throws Exception {
    timeCheck("id", "{\"pattern\":\"^[a-z]{3}-[0-9a-f]{8}$\"}", "\"dev-0123abcd\"");
    timeCheck("prefix", "{\"pattern\":\"^devices/\"}", "\"devices/dev-0123abcd\"");
    timeCheck("letters", "{\"pattern\":\"^\\\\p{L}{1,64}$\"}", "\"Konstantinopel\"");
    timeCheck("search", "{\"pattern\":\"needle\"}", "\"" + "a".repeat(100_000) + "needle\"");
    timeCheck(
        "worst", "{\"pattern\":\"[a-c]{0,1000}[a-d]{0,1000}e\"}", "\"" + "a".repeat(40_000) + "\"");
    timeCheck("uri", "{\"format\":\"uri\"}", "\"https://depot.example/a/b?c=d\"");
    timeCheck("email", "{\"format\":\"email\"}", "\"ann@depot.example\"");
    measureHeap("small", "{\"type\":\"string\"}", 1);
    measureHeap(
        "keywords", "{\"type\":\"string\",\"maxLength\":9,\"pattern\":\"^[a-z]{1,64}$\"}", 500);
    measureHeap("empty subschemas", "{}", 20_000);
    measureHeap("nested subschemas", "{\"not\":{\"not\":{}}}", 3000);
    measureHeap("constants", "{\"const\":[" + "{},".repeat(1000) + "{}]}", 20);
    measureHeap("references", "{\"$ref\":\"#/$defs/a\"}", 2000);
    measureHeap("repetitions", "{\"pattern\":\"a{0,1000}b{0,1000}\"}", 60);
    measureHeap("properties", "{\"pattern\":\"[\\\\p{L}1]\"}", 2000);
  }

  private static void timeCheck(String name, String document, String json) {
    CompiledSchema schema = CompiledSchema.compileDocument(document);
    byte[] value = json.getBytes(StandardCharsets.UTF_8);
    long bestNanos = Long.MAX_VALUE;
    for (int round = 0; round < 5; round++) {
      long count = 0;
      long startNanos = System.nanoTime();
      for (; System.nanoTime() - startNanos < 200_000_000; count++) {
        schema.checkValue(value, Long.MAX_VALUE);
      }
      bestNanos = Math.min(bestNanos, (System.nanoTime() - startNanos) / count);
    }
    IO.println(
        "%s: %d ns, nominal %d"
            .formatted(name, bestNanos, schema.checkValue(value, Long.MAX_VALUE).costNanos()));
  }

  private static void measureHeap(String name, String subschema, int count) throws Exception {
    List<CompiledSchema> schemas = new ArrayList<>();
    long startBytes = 0;
    for (int index = 0; index <= 20; index++) {
      startBytes = index == 1 ? measureUsedBytes() : startBytes;
      String document =
          "{\"title\":\"%d\",\"$defs\":{\"a\":{\"type\":\"string\"}},\"allOf\":[%strue]}"
              .formatted(index, (subschema + ",").repeat(count));
      schemas.add(CompiledSchema.compileDocument(document));
      schemas.getLast().checkValue("\"a\"".getBytes(StandardCharsets.UTF_8), Long.MAX_VALUE);
    }
    long retainedBytes = (measureUsedBytes() - startBytes) / 20;
    Object estimate = "none";
    for (Method method : CompiledSchema.class.getDeclaredMethods()) {
      if (method.getName().equals("estimateHeapBytes") && method.trySetAccessible()) {
        estimate = method.invoke(schemas.getLast());
      }
    }
    IO.println("%s: %d bytes, estimate %s".formatted(name, retainedBytes, estimate));
    java.lang.ref.Reference.reachabilityFence(schemas);
  }

  private static long measureUsedBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
