package io.revmirror.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.revmirror.client.Cursor;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The parts of an HTTP request that the API uses. */
final class ApiRequest {
  private final HttpExchange exchange;
  private final List<String> segments;

  ApiRequest(HttpExchange exchange) {
    this.exchange = exchange;
    this.segments =
        List.of(requireUtf8(exchange.getRequestURI().getPath()).substring(1).split("/", -1));
  }

  /** Returns the method and the path with its ids as {@code *}, such as {@code PUT /routes/*}. */
  String getPattern() {
    return exchange.getRequestMethod()
        + " /"
        + segments.getFirst()
        + "/*".repeat(segments.size() - 1);
  }

  String getSegment(int segmentIndex) {
    return segments.get(segmentIndex);
  }

  long getMinRevision() {
    String header = exchange.getRequestHeaders().getFirst("Min-Revision");
    return header == null ? 0 : Long.parseLong(header);
  }

  Optional<Cursor> getCursor() {
    return findParameter("cursor").map(Cursor::parse);
  }

  String getParameter(String name) {
    return findParameter(name)
        .orElseThrow(() -> new IllegalArgumentException("parameter " + name + " is missing"));
  }

  private Optional<String> findParameter(String name) {
    return Stream.ofNullable(exchange.getRequestURI().getRawQuery())
        .flatMap(query -> Arrays.stream(query.split("&", -1)))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), UTF_8))
        .map(ApiRequest::requireUtf8)
        .findFirst();
  }

  /** The decoders replace all invalid bytes with one character, which would merge two names. */
  private static String requireUtf8(String decoded) {
    if (decoded.contains("\uFFFD")) {
      throw new IllegalArgumentException("'" + decoded + "' is not percent-encoded UTF-8");
    }
    return decoded;
  }
}
