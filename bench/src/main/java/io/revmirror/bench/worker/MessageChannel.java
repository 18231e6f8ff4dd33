package io.revmirror.bench.worker;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** Length-prefixed CBOR {@link WorkerMessage}s over a blocking socket. Not thread-safe. */
public final class MessageChannel implements Closeable {
  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .registerSubtypes(WorkerMessage.class.getPermittedSubclasses())
          .polymorphicTypeValidator(
              BasicPolymorphicTypeValidator.builder().allowIfSubType(Workload.class).build())
          // Jackson also writes the derived getters of a record.
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  public MessageChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  public void sendMessage(WorkerMessage message) throws IOException {
    byte[] encoded = MAPPER.writeValueAsBytes(message);
    output.writeInt(encoded.length);
    output.write(encoded);
    output.flush();
  }

  /**
   * Blocks for the next message; a zero {@code timeout} waits without a limit.
   *
   * @throws java.io.EOFException if the other side has closed the connection
   */
  public WorkerMessage receiveMessage(Duration timeout) throws IOException {
    socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
    return MAPPER.readValue(input.readNBytes(input.readInt()), WorkerMessage.class);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
