import com.github.luben.zstd.Zstd;
import io.revmirror.client.*;
import io.revmirror.engine.codec.*;
import io.revmirror.engine.model.*;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.*;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.commit.*;
import io.revmirror.protocol.read.*;
import io.revmirror.protocol.snapshot.*;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.wire.*;
import java.io.*;
import java.lang.reflect.*;
import java.net.Socket;
import java.util.*;
import java.util.concurrent.*;

/**
 * Sends requests with boundary values, a twentieth of them also with damaged bytes, to a disposable
 * cluster without TLS, and counts the replies. Meanwhile a mirror commits and reads back a row.
 * Arguments: ENDPOINTS SEED SECONDS. With -Djavax.net.ssl.keyStore it uses TLS and no mirror. It
 * prints each reply that contains SECRET, also in compressed form.
 */
public class FrameFuzzer {
  /** These would change the cluster, as they are meant to. */
  static final String EXCLUDED_TYPES =
      "(AddMember|RemoveMember|Transfer|Recover[R]|Revocation|Checkpoint).*";

  static final String[] BYTES = {
    "f/",
    "f/",
    "f/a",
    "f/a",
    "f/b",
    "g/",
    "g/a",
    "f/\0",
    "f/" + "k".repeat(5000),
    "{}",
    "1",
    "null",
    "{\"a\":[1]}",
    "{\"a\":null}",
    "{\"a\":1,\"a\":2}",
    "[".repeat(9999),
    "1e2147483648",
    "{\"a\":\"2020-01-01T00:00:00Z\"}",
    "{\"type\":\"object\"}",
    "{\"$ref\":\"#\"}",
    "\"\\ud800\""
  };
  static final String[] STRINGS = {
    "", "a", "a", "b", "/a", "/a", "/a/0", "/a/99999999999", "/~", "/a".repeat(9999), "\0"
  };
  static final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
  static Random random;
  static volatile long sessionId, revision, historyHash, snapshotRevision;
  static volatile List<Integer> chunkIds = List.of();
  static long sequence;

  public static void main(String[] arguments) throws Exception {
    random = new Random(Long.parseLong(arguments[1]));
    String[] endpoints = arguments[0].split(",");
    boolean usesTls = System.getProperty("javax.net.ssl.keyStore") != null;
    var sockets =
        usesTls
            ? javax.net.ssl.SSLSocketFactory.getDefault()
            : javax.net.SocketFactory.getDefault();
    if (!usesTls) {
      Mirror mirror = Mirror.builder().endpoints(arguments[0]).connect();
      Thread.ofPlatform().daemon().start(() -> commitRows(mirror));
    }
    Field registry =
        Class.forName("io.revmirror.protocol.wire.MessageRegistry").getDeclaredField("TYPES");
    registry.setAccessible(true);
    List<Class<?>> allTypes = new ArrayList<>();
    for (Object type : (List<?>) registry.get(null))
      allTypes.add(((MessageType<?>) type).messageClass());
    allTypes.removeIf(type -> type.getSimpleName().matches(EXCLUDED_TYPES));
    List<Class<?>> requestTypes =
        allTypes.stream()
            .filter(
                type ->
                    type.getSimpleName()
                        .matches(".*(Request|Probe|Subscribe|Demand|Hold|Progress|CloseView|Ping)"))
            .toList();
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[2]));
    while (System.nanoTime() < endNanos) {
      String[] address = endpoints[random.nextInt(endpoints.length)].split(":");
      try (Socket socket = sockets.createSocket(address[0], Integer.parseInt(address[1]))) {
        socket.setTcpNoDelay(true);
        WireVersion version = random.nextInt(8) == 0 ? WireVersion.V0_5_0 : WireVersion.CURRENT;
        Thread reader = Thread.ofVirtual().start(() -> countReplies(socket, version));
        sendFrame(socket, Hello.forClient(null, "fuzzer").withWireVersion(version), version, false);
        Thread.sleep(3);
        sendFrame(socket, new OpenSession(), version, false);
        sequence = 0;
        for (int index = 0; index < 200 && reader.isAlive(); index++) {
          if (index < 3 || index % 4 == 0) Thread.sleep(2);
          Class<?> type =
              random.nextInt(2) == 0
                  ? CommitRequest.class
                  : selectElement(random.nextInt(30) == 0 ? allTypes : requestTypes);
          try {
            sendFrame(socket, (Message) createValue(type, ""), version, random.nextInt(20) == 0);
            counts.merge("sent", 1, Integer::sum);
          } catch (ReflectiveOperationException | RuntimeException e) {
            counts.merge("not encodable", 1, Integer::sum);
          }
        }
      } catch (java.net.ConnectException e) {
        counts.merge("NODE DOWN", 1, Integer::sum);
        Thread.sleep(100);
      } catch (IOException e) {
        counts.merge("closed", 1, Integer::sum);
      }
    }
    System.out.println(counts);
    System.exit(0);
  }

  static void commitRows(Mirror mirror) {
    Table<String> table = Table.ofStrings("healthy/");
    for (long count = 0; ; count++) {
      try {
        String value = "{\"n\":" + count + "}";
        mirror.put(table, "row", value);
        boolean isEqual =
            mirror.read(view -> view.get(table, "row")).value().equals(Optional.of(value));
        counts.merge(isEqual ? "mirror ok" : "mirror WRONG", 1, Integer::sum);
      } catch (RevmirrorException e) {
        counts.merge("mirror " + e.getCode(), 1, Integer::sum);
      }
      java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
    }
  }

  static void sendFrame(Socket socket, Message message, WireVersion version, boolean isDamaged)
      throws IOException {
    ByteWriter writer = new ByteWriter();
    boolean isPush =
        message
            .getClass()
            .getSimpleName()
            .matches("StreamDemand|RowHistoryHold|MirrorProgress|CloseView|ClientPing");
    FrameCodec.writeFrame(writer, isPush ? 0 : 1 + random.nextInt(1000), message, version);
    byte[] frame = writer.toByteArray();
    if (isDamaged) {
      // Offset 4 is the type id.
      int offset = random.nextInt(frame.length);
      if (offset != 4) frame[offset] = (byte) random.nextInt();
    }
    socket.getOutputStream().write(frame);
  }

  static void countReplies(Socket socket, WireVersion version) {
    try {
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (true) {
        byte[] body = new byte[input.readInt()];
        input.readFully(body);
        Message reply = FrameCodec.readBody(new ByteReader(body), version).message();
        reportSecret(reply, body);
        if (reply instanceof ManifestReply offer) {
          SnapshotManifest manifest = SnapshotManifest.decode(offer.bytes());
          snapshotRevision = manifest.revision();
          chunkIds = manifest.keyspaceTable().chunkIds();
        }
        if (reply instanceof SessionOpened opened) sessionId = opened.sessionId();
        if (reply instanceof ProbeReply probe) {
          revision = probe.revision();
          historyHash = probe.historyHash();
        }
        counts.merge(
            reply instanceof Failure failure
                ? failure.code()
                    + (failure.code() == ErrorCode.INTERNAL
                        ? failure.message().replaceAll("\\d+", "N")
                        : "")
                : reply.getClass().getSimpleName(),
            1,
            Integer::sum);
      }
    } catch (IOException e) {
      // Either side has closed the connection.
    }
  }

  static void reportSecret(Message reply, byte[] body) {
    byte[] content =
        switch (reply) {
          case ChunkReply chunk -> Zstd.decompress(chunk.bytes(), 4 << 20);
          case CompressedBatchFrame frame ->
              Zstd.decompress(frame.compressedBytes(), frame.rawBytes());
          default -> body;
        };
    String text = new String(content, java.nio.charset.StandardCharsets.ISO_8859_1);
    int offset = text.indexOf("SECRET");
    String name = "SECRET in " + reply.getClass().getSimpleName();
    if (offset >= 0 && counts.merge(name, 1, Integer::sum) <= 2) {
      String context =
          text.substring(Math.max(0, offset - 90), Math.min(text.length(), offset + 60));
      System.out.println(name + ": " + context.replaceAll("[^ -~]", "."));
    }
  }

  static <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static long createNumber(String name, long maximum) {
    if (random.nextInt(16) == 0) {
      return selectElement(
          List.of(0L, -1L, 1L << 27, 1L << 28, maximum - 1, maximum, random.nextLong(maximum)));
    }
    if (name.equals("snapshotRevision")) return snapshotRevision;
    if (name.equals("chunkId") && !chunkIds.isEmpty() && random.nextBoolean())
      return selectElement(chunkIds);
    if (name.equals("sessionId")) return sessionId;
    if (name.equals("sequence")) return ++sequence;
    if (name.matches("acknowledgedSequence|grantToken|space")) return 0;
    if (name.contains("Hash")) return random.nextInt(3) == 0 ? 0 : historyHash;
    if (name.matches(".*[rR]evision") && random.nextInt(6) == 0) return random.nextInt(2);
    return name.matches(".*[rR]evision")
        ? revision + selectElement(List.of(0, 0, 0, -9, 1))
        : random.nextInt(4);
  }

  static Object createValue(Type type, String name) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Type element = generic.getActualTypeArguments()[0];
      if (generic.getRawType() == Optional.class) {
        return random.nextBoolean() ? Optional.empty() : Optional.of(createValue(element, name));
      }
      List<Object> list = new ArrayList<>();
      int count =
          name.matches("writes|fields")
              ? 1 + random.nextInt(3) / 2
              : Math.max(0, random.nextInt(6) - 3);
      while (list.size() < count) list.add(createValue(element, name));
      if (count > 0 && random.nextInt(100) == 0 && list.getFirst().toString().length() < 200) {
        return Collections.nCopies(5000, list.getFirst());
      }
      return generic.getRawType() == Set.class ? new HashSet<>(list) : list;
    }
    Class<?> raw = (Class<?>) type;
    if (raw == long.class || raw == Long.class) return createNumber(name, Long.MAX_VALUE);
    if (raw == int.class || raw == Integer.class)
      return (int) createNumber(name, Integer.MAX_VALUE);
    if (raw == boolean.class) return random.nextBoolean();
    if (name.equals("reason")) return "";
    if (raw == String.class) return selectElement(List.of(STRINGS));
    if (raw == byte[].class) {
      boolean isKey = name.matches("(?i).*(key|prefix).*") && random.nextInt(8) > 0;
      return BYTES[random.nextInt(isKey ? 7 : BYTES.length)].getBytes();
    }
    if (raw == UUID.class) return new UUID(1, 2);
    if (raw == Scope.class) {
      return random.nextInt(3) == 0
          ? Scope.ALL
          : random.nextBoolean()
              ? Scope.of("f/")
              : Scope.of(List.of((byte[]) createValue(byte[].class, "prefix")));
    }
    if (name.equals("admission") && random.nextInt(4) > 0) return null;
    if (raw.isEnum()) return selectElement(List.of(raw.getEnumConstants()));
    if (raw.isSealed())
      return createValue(selectElement(List.of(raw.getPermittedSubclasses())), name);
    RecordComponent[] components = raw.getRecordComponents();
    Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = createValue(components[index].getGenericType(), components[index].getName());
    }
    return raw.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class[]::new))
        .newInstance(values);
  }
}
