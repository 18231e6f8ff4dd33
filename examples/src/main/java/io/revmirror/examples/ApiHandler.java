package io.revmirror.examples;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.revmirror.client.ConflictException;
import io.revmirror.client.Cursor;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.Page;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.UnavailableException;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Maps HTTP requests to a {@link FleetService}, and its failures to status codes. */
final class ApiHandler implements HttpHandler {
  private static final int HTTP_MISDIRECTED_REQUEST = 421;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  record CommitBody(long revision) {}

  record PermissionBody(boolean allowed, long revision) {}

  record PageBody(List<String> ids, @Nullable String cursor, long revision) {}

  record ErrorBody(String error) {}

  private final FleetService service;

  ApiHandler(FleetService service) {
    this.service = service;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try {
      sendJson(exchange, HTTP_OK, routeRequest(new ApiRequest(exchange)));
    } catch (RevmirrorException | NoSuchElementException | IllegalArgumentException e) {
      sendJson(exchange, getStatusCode(e), new ErrorBody(String.valueOf(e.getLocalizedMessage())));
    }
  }

  private Object routeRequest(ApiRequest request) {
    long minRevision = request.getMinRevision();
    return switch (request.getPattern()) {
      case "GET /permissions/*/*" ->
          toPermissionBody(
              service.checkPermission(minRevision, request.getSegment(1), request.getSegment(2)));
      case "PUT /permissions/*/*" ->
          new CommitBody(service.grantPermission(request.getSegment(1), request.getSegment(2)));
      case "DELETE /permissions/*/*" ->
          new CommitBody(service.revokePermission(request.getSegment(1), request.getSegment(2)));
      case "GET /devices" ->
          toPageBody(
              service.listDevices(minRevision, request.getParameter("owner"), request.getCursor()));
      case "PUT /devices/*" ->
          new CommitBody(
              service.registerDevice(request.getSegment(1), request.getParameter("owner")));
      case "POST /transfers" ->
          new CommitBody(
              service.transferDevice(
                  request.getParameter("device"), request.getParameter("owner")));
      case "GET /routes" ->
          toPageBody(
              service.listRoutes(minRevision, request.getParameter("region"), request.getCursor()));
      case "PUT /routes/*" ->
          new CommitBody(service.saveRoute(request.getSegment(1), request.getParameter("region")));
      default -> throw new NoSuchElementException("no endpoint matches " + request.getPattern());
    };
  }

  private static PermissionBody toPermissionBody(ReadResult<Boolean> result) {
    return new PermissionBody(result.value(), result.revision());
  }

  private static <T> PageBody toPageBody(ReadResult<Page<T>> result) {
    Page<T> page = result.value();
    return new PageBody(
        page.rows().stream().map(Row::key).toList(),
        page.nextCursor().map(Cursor::toString).orElse(null),
        result.revision());
  }

  private static int getStatusCode(RuntimeException failure) {
    return switch (failure) {
      case UnavailableException _, ConflictException _ -> HTTP_UNAVAILABLE;
      // The message names the transaction id, which `revmirror resolve` settles.
      case OutcomeUnknownException _ -> HTTP_GATEWAY_TIMEOUT;
      case RejectedException rejected when rejected.getCode() == ErrorCode.GUARD_FAILED ->
          HTTP_CONFLICT;
      case RejectedException rejected when rejected.getCode() == ErrorCode.OUT_OF_SCOPE ->
          HTTP_MISDIRECTED_REQUEST;
      case NoSuchElementException _ -> HTTP_NOT_FOUND;
      default -> HTTP_BAD_REQUEST;
    };
  }

  private static void sendJson(HttpExchange exchange, int statusCode, Object body)
      throws IOException {
    try (exchange) {
      byte[] json = (MAPPER.writeValueAsString(body) + "\n").getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(statusCode, json.length);
      exchange.getResponseBody().write(json);
    }
  }
}
