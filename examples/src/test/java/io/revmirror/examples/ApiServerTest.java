package io.revmirror.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiServerTest {
  private static final int MAX_DEVICES_PER_OWNER = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Response(int statusCode, JsonNode body) {}

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  @AutoClose private EmbeddedCluster store;
  @AutoClose private Mirror firstMirror;
  @AutoClose private Mirror secondMirror;
  @AutoClose private ApiServer first;
  @AutoClose private ApiServer second;
  private long revisionToken;

  @BeforeEach
  void startServers(@TempDir Path directory) throws IOException {
    store = EmbeddedCluster.start(directory, 1);
    firstMirror = Mirror.builder().endpoints(store.getEndpoints()).connect();
    secondMirror =
        Mirror.builder()
            .endpoints(store.getEndpoints())
            .revisionFloor(new RevisionFloor())
            .connect();
    first = new ApiServer(firstMirror, 0, MAX_DEVICES_PER_OWNER);
    second = new ApiServer(secondMirror, 0, MAX_DEVICES_PER_OWNER);
  }

  @Test
  void revisionTokenCarriesARevocationToAnotherServer() throws Exception {
    sendRequest(first, "PUT", "/permissions/ann/truck-17");
    assertThat(
            sendRequest(second, "GET", "/permissions/ann/truck-17")
                .body()
                .get("allowed")
                .asBoolean())
        .isTrue();
    sendRequest(first, "DELETE", "/permissions/ann/truck-17");
    assertThat(
            sendRequest(second, "GET", "/permissions/ann/truck-17")
                .body()
                .get("allowed")
                .asBoolean())
        .isFalse();
  }

  @Test
  void partialServerChecksPermissionsAndRefusesOtherReads() throws Exception {
    firstMirror.createKeyspace("permissions/");
    try (Mirror mirror =
            Mirror.builder().endpoints(store.getEndpoints()).keyspaces("permissions/").connect();
        ApiServer partial = new ApiServer(mirror, 0, MAX_DEVICES_PER_OWNER)) {
      sendRequest(first, "PUT", "/permissions/ann/truck-17");
      sendRequest(first, "PUT", "/devices/truck-17?owner=acme");

      assertThat(
              sendRequest(partial, "GET", "/permissions/ann/truck-17")
                  .body()
                  .get("allowed")
                  .asBoolean())
          .isTrue();
      assertThat(sendRequest(partial, "GET", "/devices?owner=acme").statusCode()).isEqualTo(421);
      assertThat(
              sendRequest(partial, "POST", "/transfers?device=truck-17&owner=globex").statusCode())
          .isEqualTo(421);
    }
  }

  @Test
  void nameInAnotherEncodingIsRefused() throws Exception {
    assertThat(sendRequest(first, "PUT", "/permissions/M%FCller/1").statusCode()).isEqualTo(400);
    assertThat(sendRequest(first, "GET", "/devices?owner=M%F6ller").statusCode()).isEqualTo(400);
    assertThat(sendRequest(first, "PUT", "/permissions/M%C3%BCller/1").statusCode()).isEqualTo(200);
  }

  @Test
  void transferRespectsTheQuota() throws Exception {
    sendRequest(first, "PUT", "/devices/truck-1?owner=acme");
    sendRequest(first, "PUT", "/devices/truck-2?owner=globex");

    assertThat(sendRequest(first, "POST", "/transfers?device=truck-1&owner=globex").statusCode())
        .isEqualTo(409);
    assertThat(sendRequest(first, "POST", "/transfers?device=truck-3&owner=initech").statusCode())
        .isEqualTo(404);
    assertThat(sendRequest(first, "POST", "/transfers?device=truck-1").statusCode()).isEqualTo(400);
    assertThat(sendRequest(first, "POST", "/transfers?device=truck-1&owner=initech").statusCode())
        .isEqualTo(200);
    assertThat(sendRequest(second, "GET", "/devices?owner=initech").body().get("ids").toString())
        .isEqualTo("[\"truck-1\"]");
  }

  @Test
  void staleServerAnswers503UntilTheStoreReturns() throws Exception {
    sendRequest(first, "PUT", "/routes/r1?region=north");
    store.stopNode(1);
    await()
        .atMost(TIMEOUT)
        .until(() -> sendRequest(first, "GET", "/routes?region=north").statusCode() == 503);

    store.startNode(1);
    firstMirror.waitUntilReady(TIMEOUT);
    assertThat(sendRequest(first, "GET", "/routes?region=north").body().get("ids").toString())
        .isEqualTo("[\"r1\"]");
  }

  /** Passes the highest revision seen so far with each request, as a caller of the API does. */
  private Response sendRequest(ApiServer server, String method, String path)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(server.getUri().resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Min-Revision", Long.toString(revisionToken))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    JsonNode body = new ObjectMapper().readTree(response.body());
    revisionToken = Math.max(revisionToken, body.path("revision").asLong());
    return new Response(response.statusCode(), body);
  }
}
