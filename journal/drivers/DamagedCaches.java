import io.revmirror.client.*;
import java.nio.file.*;
import java.util.*;

/**
 * Starts mirrors from damaged copies of a cache directory, and compares their rows with the
 * store's. The cluster needs the keyspace c/. Arguments: ENDPOINTS OUTPUT_DIRECTORY START_COUNT.
 */
public class DamagedCaches {
  static final Table<String> ROWS = Table.ofStrings("c/");

  public static void main(String[] arguments) throws Exception {
    StoreClient store = StoreClient.builder().endpoints(arguments[0]).connect();
    Random random = new Random(1);
    Map<String, String> expected = new TreeMap<>();
    writeRows(store, expected, 20_000, random);
    for (String kind : List.of("full", "compressed", "partial")) {
      Path cache = Path.of(arguments[1], kind);
      var builder =
          Mirror.builder()
              .endpoints(arguments[0])
              .compressValues(kind.equals("compressed"))
              .cacheDirectory(cache);
      if (kind.equals("partial")) builder.keyspaces("c/");
      for (int count = 0; count < 2; count++) {
        try (Mirror mirror = builder.connect()) {
          writeRows(mirror, expected, 200, random);
        }
      }
      Map<Path, byte[]> files = new TreeMap<>();
      for (Path path : listFiles(cache)) {
        if (Files.size(path) > 0) files.put(path, Files.readAllBytes(path));
      }
      Map<String, Integer> counts = new TreeMap<>();
      long slowestMillis = 0;
      for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
        for (Path path : listFiles(cache)) Files.delete(path);
        Path damagedPath = List.copyOf(files.keySet()).get(index % files.size());
        for (var file : files.entrySet()) {
          Files.write(
              file.getKey(),
              file.getKey().equals(damagedPath)
                  ? damageBytes(file.getValue(), random)
                  : file.getValue());
        }
        long startNanos = System.nanoTime();
        try (Mirror mirror = builder.connect()) {
          slowestMillis = Math.max(slowestMillis, (System.nanoTime() - startNanos) / 1_000_000);
          Map<String, String> actual = new TreeMap<>();
          mirror
              .read(view -> view.find(ROWS.selectAll()))
              .value()
              .forEach(row -> actual.put(row.key(), row.value()));
          counts.merge(
              !actual.equals(expected)
                  ? "WRONG"
                  : mirror.getStatistics().snapshotBytes() > 0 ? "downloaded" : "no download",
              1,
              Integer::sum);
        } catch (RuntimeException e) {
          counts.merge(e.toString(), 1, Integer::sum);
        }
      }
      files.forEach(
          (path, bytes) -> System.out.println(path.getFileName() + ": " + bytes.length + " bytes"));
      System.out.println(kind + ": " + counts + ", slowest start " + slowestMillis + " ms");
    }
    System.exit(0);
  }

  static void writeRows(Client client, Map<String, String> expected, int rowCount, Random random) {
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int index = 0; index < rowCount; index++) {
        String value =
            "{\"role\":\"viewer\",\"description\":\"a grant of the fleet\",\"user\":"
                + random.nextInt()
                + "}";
        expected.put("row" + index, value);
        writer.put(ROWS, "row" + index, value);
      }
    }
  }

  static List<Path> listFiles(Path directory) throws Exception {
    try (var paths = Files.list(directory)) {
      return paths.toList();
    }
  }

  /** Prefers both ends of the file, where its header, manifest and symbol tables are. */
  static byte[] damageBytes(byte[] original, Random random) {
    int distance = random.nextInt(Math.min(original.length, 1 << (2 + random.nextInt(18))));
    int offset = random.nextBoolean() ? distance : original.length - 1 - distance;
    byte[] bytes = original.clone();
    switch (random.nextInt(5)) {
      case 0 -> bytes = Arrays.copyOf(bytes, offset);
      case 1 -> bytes = Arrays.copyOf(bytes, bytes.length + 1 + distance);
      case 2 -> Arrays.fill(bytes, offset, Math.min(bytes.length, offset + 4), (byte) 0x7F);
      default -> bytes[offset] ^= (byte) (1 << random.nextInt(8));
    }
    return bytes;
  }
}
