import io.revmirror.client.Mirror;
import io.revmirror.client.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Exhausts the heap during the warm-up, closes the mirror and lists the remaining threads.
 * Argument: ENDPOINTS. Run with -Xmx128m.
 */
public class WarmUpAfterExhaustion {
  static List<byte[]> blocks = new ArrayList<>(1 << 16);

  public static void main(String[] arguments) throws Exception {
    Mirror mirror = Mirror.builder().endpoints(arguments[0]).connect();
    mirror.put(Table.ofStrings(""), "key", "value");
    while (listThreads().stream()
        .noneMatch(thread -> thread.getName().equals("revmirror-warm-up"))) {
      Thread.sleep(5);
    }
    Thread.sleep(ThreadLocalRandom.current().nextInt(1500));
    for (long endNanos = System.nanoTime() + 2_000_000_000L; System.nanoTime() < endNanos; ) {
      for (int size = 1 << 16; size > 8; size /= 4) {
        try {
          while (true) {
            blocks.add(new byte[size]);
          }
        } catch (OutOfMemoryError e) {
          // The next size fills the rest.
        }
      }
    }
    blocks = null;
    Thread.sleep(1000);
    Thread closer = Thread.ofPlatform().name("closer").daemon().start(mirror::close);
    closer.join(20_000);
    Thread.sleep(2000);
    System.out.println(
        "RESULT close returned: "
            + !closer.isAlive()
            + ", remaining: "
            + listThreads().stream().map(Thread::getName).sorted().toList());
    if (!listThreads().isEmpty()) {
      listThreads().stream()
          .forEach(
              thread ->
                  System.out.println(
                      "RESULT " + thread.getName() + Arrays.toString(thread.getStackTrace())));
    }
    Runtime.getRuntime().halt(0);
  }

  static List<Thread> listThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("revmirror"))
        .toList();
  }
}
