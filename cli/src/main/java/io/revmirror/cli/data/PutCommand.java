package io.revmirror.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.cli.command.UsageException;
import io.revmirror.client.CommitResult;
import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Write one row.")
final class PutCommand extends WriteCommand {
  @Parameters(index = "0", paramLabel = "KEY")
  String key;

  @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE")
  @Nullable String value;

  @Option(
      names = "--value-file",
      paramLabel = "FILE",
      description = "Take the value's bytes from a file.")
  @Nullable Path valueFile;

  @Override
  CommitResult<?> commitWrites() throws IOException {
    byte[] valueBytes = readValue();
    return commitTransaction(transaction -> transaction.put(key.getBytes(UTF_8), valueBytes));
  }

  private byte[] readValue() throws IOException {
    if (value != null && valueFile == null) {
      return value.getBytes(UTF_8);
    }
    if (value != null || valueFile == null) {
      throw new UsageException("put needs either VALUE or --value-file");
    }
    try (InputStream input = Files.newInputStream(valueFile)) {
      return input.readNBytes(
          Limits.MAX_VALUE_BYTES + 1); // One excess byte triggers the rejection.
    }
  }
}
