package io.revmirror.bench.echo;

import static java.util.Objects.requireNonNull;

import io.revmirror.protocol.Endpoint;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Times round trips to each {@link EchoServer} in turn, on blocking sockets. Not thread-safe. */
public final class EchoClient {
  /** Returned instead of a duration when the server did not answer. */
  public static final long FAILED = -1;

  /** About the size of a commit request of the fleet workload. */
  private static final int MESSAGE_BYTES = 512;

  private static final int TIMEOUT_MILLIS = 3_000;
  private static final int IDLE_SAMPLE_COUNT = 25;

  private record Connection(Socket socket, DataInputStream input, long syncNanos) {}

  private final List<Endpoint> endpoints;
  private final Map<Endpoint, Connection> connections = new HashMap<>();
  private final byte[] message = new byte[MESSAGE_BYTES];
  private int endpointIndex;

  public EchoClient(List<Endpoint> endpoints) {
    this.endpoints = endpoints;
  }

  /** Returns the duration of one exchange with the next server, or {@link #FAILED}. */
  public long measureRoundTripNanos() throws IOException {
    endpointIndex = (endpointIndex + 1) % endpoints.size();
    Endpoint endpoint = endpoints.get(endpointIndex);
    Connection connection = connections.get(endpoint);
    Socket socket = connection == null ? new Socket() : connection.socket();
    try {
      if (connection == null) {
        connection = openConnection(socket, endpoint);
        connections.put(endpoint, connection);
      }
      long startNanos = System.nanoTime();
      socket.getOutputStream().write(message);
      connection.input().readFully(message);
      return System.nanoTime() - startNanos;
    } catch (IOException unreachable) {
      connections.remove(endpoint);
      socket.close();
      return FAILED;
    }
  }

  /** Measures the floor, which requires that no load runs. */
  public CommitFloor measureFloor() throws IOException {
    List<CommitFloor> samples = new ArrayList<>();
    for (int index = 0; index < IDLE_SAMPLE_COUNT; index++) {
      long roundTripNanos = measureRoundTripNanos();
      if (roundTripNanos != FAILED) {
        samples.add(
            new CommitFloor(
                roundTripNanos,
                requireNonNull(connections.get(endpoints.get(endpointIndex))).syncNanos()));
      }
    }
    if (samples.isEmpty()) {
      throw new IOException("no echo server answers at " + endpoints);
    }
    return CommitFloor.computeMedian(samples);
  }

  private static Connection openConnection(Socket socket, Endpoint endpoint) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.connect(
        new InetSocketAddress(InetAddress.getAllByName(endpoint.host())[0], endpoint.port()),
        TIMEOUT_MILLIS);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return new Connection(socket, input, input.readLong());
  }
}
