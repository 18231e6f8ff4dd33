package io.revmirror.systemtests.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The events of one process as JSON Lines. Thread-safe. Each event reaches the operating system
 * before {@link #appendEvent} returns, so SIGKILL can only truncate the last line.
 */
public final class HistoryFile implements Closeable {
  private static final ObjectMapper MAPPER = createMapper();
  private static final ObjectWriter WRITER = MAPPER.writerFor(Event.class);
  private static final ObjectReader READER = MAPPER.readerFor(Event.class);
  private static final int TAIL_BYTES = 256 << 10;

  private final String process;
  private final OutputStream output;

  public HistoryFile(Path directory, String process) throws IOException {
    this.process = process;
    Files.deleteIfExists(getPath(directory, process));
    // With O_APPEND, the writes of concurrent threads do not interleave.
    output = new FileOutputStream(getPath(directory, process).toFile(), true);
  }

  public String getProcess() {
    return process;
  }

  public void appendEvent(Event event) {
    try {
      output.write((WRITER.writeValueAsString(event) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void appendFailure(String operation, String code) {
    appendEvent(new Event.Failure(process, operation, System.nanoTime(), code));
  }

  /** Records an unexpected exception, and prints its stack trace. */
  public void appendDefect(Throwable cause) {
    cause.printStackTrace();
    appendEvent(new Event.Defect(process, cause.toString()));
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** Reads the events of all processes. */
  public static List<Event> readDirectory(Path directory) throws IOException {
    List<Event> events = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        try (Stream<String> lines = Files.lines(file)) {
          events.addAll(parseLines(lines.parallel()));
        }
      }
    }
    return events;
  }

  /** Reads the most recent events of {@code process}, which may still be running. */
  public static List<Event> readTail(Path directory, String process) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(getPath(directory, process).toFile(), "r")) {
      long length = file.length();
      byte[] tail = new byte[(int) Math.min(length, TAIL_BYTES)];
      file.seek(length - tail.length);
      file.readFully(tail);
      return parseLines(new String(tail, UTF_8).lines().skip(1));
    }
  }

  private static List<Event> parseLines(Stream<String> lines) {
    // Nested records are arrays, so two closing braces occur only at the end of a complete line.
    return lines.filter(line -> line.endsWith("}}")).map(HistoryFile::parseLine).toList();
  }

  private static Event parseLine(String line) {
    try {
      return READER.readValue(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path getPath(Path directory, String process) {
    return directory.resolve(process + ".jsonl");
  }

  private static ObjectMapper createMapper() {
    ObjectMapper mapper = new ObjectMapper();
    mapper.registerSubtypes(Event.class.getPermittedSubclasses());
    mapper.registerSubtypes(Event.Call.class.getPermittedSubclasses());
    return mapper;
  }
}
