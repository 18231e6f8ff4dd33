import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.engine.extract.MarkerTransfer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times three transfers for each shape of row. Run it with an installation's lib/* as class path.
 */
public class MarkerTransferCost {
  public static void main(String[] arguments) {
    timeTransfer("equal objects", "[{'a'  :0}]", "[" + "{'a':0,'b':1},".repeat(68_000) + "{}]");
    timeTransfer("numbers", "{'a'  :0}", "{'a':0,'b':[" + "0,".repeat(470_000) + "0]}");
    String map = "{" + joinItems("'k%d':{'a':0},", 55_000) + "'z':0}";
    timeTransfer("map", map.replace("'a':", "'a'  :"), map);
    String array = "[" + joinItems("{'i':%d,'a':0},", 52_000) + "0]";
    timeTransfer("different objects", array.replace("'a':", "'a'  :"), array);
  }

  private static String joinItems(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
  }

  private static void timeTransfer(String name, String previous, String value) {
    byte[] previousJson = previous.replace('\'', '"').getBytes(UTF_8);
    byte[] json = value.replace('\'', '"').getBytes(UTF_8);
    for (int call = 0; call < 3; call++) {
      long startNanos = System.nanoTime();
      MarkerTransfer.restoreMarkers(previousJson, json);
      System.out.printf("%s: %d ms%n", name, (System.nanoTime() - startNanos) / 1_000_000);
    }
  }
}
