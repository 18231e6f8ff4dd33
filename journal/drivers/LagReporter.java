import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;

/**
 * Prints ten times a second: the Unix time in ms, a mirror's source node, its staleness in ms, and
 * its revision. Arguments: the endpoints and the TLS directory.
 */
public class LagReporter {
  public static void main(String[] arguments) throws InterruptedException {
    try (Mirror mirror =
        Mirror.builder()
            .endpoints(arguments[0])
            .tls(TlsConfig.ofDirectory(Path.of(arguments[1])))
            .connect()) {
      while (true) {
        Thread.sleep(100);
        MirrorStatistics statistics = mirror.getStatistics();
        System.out.printf(
            "%d %d %d %d%n",
            System.currentTimeMillis(),
            statistics.sourceNodeId(),
            statistics.staleness().toMillis(),
            statistics.revision());
      }
    }
  }
}
