import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.*;
import io.revmirror.engine.model.*;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.*;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.read.*;
import io.revmirror.protocol.rpc.*;
import io.revmirror.protocol.runtime.*;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.snapshot.*;
import io.revmirror.protocol.stream.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Sends every kind of native read on an earlier connection and on new ones, and counts the replies that hold rows. Argument: TLS_DIRECTORY. */
public class AccessProbe {
  static final long TIMEOUT_NANOS = 8_000_000_000L;
  static final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
  static Environment environment;
  static EventLoop loop;
  static RpcConnection earlier, stream, stalled, peer;
  static SnapshotManifest manifest;
  static long revision, viewId = 10;
  static int port, peerPort;

  static void countReply(String kind, Message reply) {
    boolean hasRows = switch (reply) {
      case GetReply get -> get.row() != null;
      case ScanReply scan -> !scan.rows().isEmpty();
      case FetchReply fetch -> !fetch.batches().isEmpty();
      case ManifestReply _, ChunkReply _, BatchFrame _, CompressedBatchFrame _, CountReply _, CatalogReply _ -> true;
      case null, default -> false;
    };
    if (hasRows) counts.merge(kind, 1, Integer::sum);
  }

  static CompletableFuture<RpcConnection> connect(int port, Hello hello, String kind) {
    return RpcConnection.connect(environment.getNetwork(), loop, new Endpoint("127.0.0.1", port), hello, TIMEOUT_NANOS, new RpcListener() {
      @Override public void onPush(RpcConnection source, Message push) { countReply(kind + " stream", push); }
    });
  }

  static CompletableFuture<?> send(RpcConnection connection, String kind, Message request) {
    return connection.call(request, 10 * TIMEOUT_NANOS).thenAccept(reply -> countReply(kind, reply));
  }

  static ChunkRequest createChunkRequest(int index) { return new ChunkRequest(manifest.revision(), index % manifest.chunks().size(), 0, true, 0, false); }

  static void sendReads(RpcConnection connection, String kind) {
    send(connection, kind + " get", new GetRequest(1, Keys.fromString("secret")));
    send(connection, kind + " scan", new ScanRequest(1, 0, KeyRange.ofPrefix(Keys.fromString("sec")), false, 5, true));
    send(connection, kind + " catalog", new CatalogRequest(1, List.of()));
    long newViewId = ++viewId;
    send(connection, kind + " new view", new GetRequest(newViewId, Keys.fromString("secret"))).thenRun(() -> connection.push(new CloseView(newViewId)));
    send(connection, kind + " fetch", new FetchRequest(revision - 1));
    send(connection, kind + " manifest", new ManifestRequest(0, 0));
    send(connection, kind + " chunk", createChunkRequest(0));
    send(connection, kind + " subscribe", new Subscribe(revision - 1, 0, Subscribe.Mode.WATCH));
  }

  static Hello createPeerHello() { return new Hello(Hello.MIRROR_PROTOCOL_VERSION, Hello.Kind.MIRROR, manifest.clusterId(), 0, "probe"); }

  public static void main(String[] arguments) throws Exception {
    environment = SystemEnvironment.create(TlsConfig.ofDirectory(Path.of(arguments[0])));
    loop = environment.createEventLoop("probe");
    Hello hello = Hello.forClient(null, "probe");
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] tokens = input.nextLine().split(" ");
      switch (tokens[0]) {
        case "open" -> {
          for (RpcConnection connection : new RpcConnection[] {earlier, stalled}) if (connection != null) connection.close();
          port = Integer.parseInt(tokens[1]);
          earlier = connect(port, hello, "earlier").join();
          revision = earlier.call(new GetRequest(1, Keys.fromString("secret")), GetReply.class, TIMEOUT_NANOS).join().revision();
          manifest = SnapshotManifest.decode(earlier.call(new ManifestRequest(0, 0), ManifestReply.class, TIMEOUT_NANOS).join().bytes());
        }
        case "read" -> {
          sendReads(earlier, "earlier");
          connect(port, hello, "new").thenAccept(connection -> { sendReads(connection, "new"); loop.schedule(TIMEOUT_NANOS, connection::close); });
        }
        case "stall" -> {
          stalled = connect(port, hello, "stalled").join();
          stalled.setReadEnabled(false);
          for (int index = 0; index < 60; index++) send(stalled, "backlog scan of 60", new ScanRequest(1, 0, KeyRange.ALL, false, 10_000, false));
          for (int index = 0; index < 30; index++) send(earlier, "queued chunk of 30", createChunkRequest(index));
        }
        case "resume" -> stalled.setReadEnabled(true);
        case "open_peer" -> peer = connect(peerPort = Integer.parseInt(tokens[1]), createPeerHello(), "peer").join();
        case "read_peer" -> {
          send(peer, "earlier peer", createChunkRequest(0));
          connect(peerPort, createPeerHello(), "peer").thenAccept(connection -> send(connection, "new peer", createChunkRequest(0)).thenRun(connection::close));
        }
        default -> {}
      }
      System.out.println(new ObjectMapper().writeValueAsString(counts));
      if (tokens[0].equals("reset")) counts.clear();
    }
  }
}
