package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An unresolved TCP address, written {@code host:port} or {@code [ipv6]:port}.
 *
 * @param port 0 lets a listener choose a free port
 */
public record Endpoint(String host, int port) {
  public static final int DEFAULT_PORT = 7400;

  private static final int MAX_PORT = 65535;
  private static final Pattern TEXT_FORM =
      Pattern.compile("(?:\\[(?<ipv6>[\\w:.%]+)]|(?<name>[\\w.-]+))(?::(?<port>\\d{1,5}))?");

  public Endpoint {
    if (host.isEmpty() || port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "endpoint '%s:%d' needs a host and a port from 0 to %d".formatted(host, port, MAX_PORT));
    }
  }

  /**
   * Parses one endpoint. The port defaults to {@link #DEFAULT_PORT}.
   *
   * @throws IllegalArgumentException if {@code text} is not an endpoint
   */
  public static Endpoint parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("endpoint '" + text + "' is not of the form host:port");
    }
    String port = matcher.group("port");
    return new Endpoint(
        Objects.requireNonNullElse(matcher.group("ipv6"), matcher.group("name")),
        port == null ? DEFAULT_PORT : Integer.parseInt(port));
  }

  /** Parses one or more comma-separated endpoints. */
  public static List<Endpoint> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(Endpoint::parse).toList();
  }

  public static Endpoint readFrom(ByteReader reader) {
    return new Endpoint(reader.readString(), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(host).writeVarInt(port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
