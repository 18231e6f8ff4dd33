import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes devices through one instance, and checks them and the readiness on the other, without
 * retries. Arguments: the end in epoch seconds, and two base URLs.
 */
final class DeviceLoad {
  private static final int THREAD_COUNT = 8;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();

  void main(String[] arguments) {
    Instant end = Instant.ofEpochSecond(Long.parseLong(arguments[0]));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < THREAD_COUNT; index++) {
        String path = "/devices/truck-" + index;
        String writerUrl = arguments[1 + index % 2];
        String readerUrl = arguments[2 - index % 2];
        threads.execute(() -> updateDeviceUntil(end, path, writerUrl, readerUrl));
      }
    }
    IO.println(requestCount + " requests, " + failureCount + " failures");
    System.exit(requestCount.get() > 0 && failureCount.get() == 0 ? 0 : 1);
  }

  private void updateDeviceUntil(Instant end, String path, String writerUrl, String readerUrl) {
    for (int year = 0; Instant.now().isBefore(end); year++) {
      String expected = "{\"owner\":\"acme\",\"year\":" + year + "}";
      try {
        String revision =
            sendRequest(
                writerUrl + path,
                HttpRequest.newBuilder()
                    .header("Content-Type", "application/json")
                    .PUT(BodyPublishers.ofString(expected)));
        String actual =
            sendRequest(
                readerUrl + path, HttpRequest.newBuilder().header("Min-Revision", revision));
        if (!actual.equals(expected)) {
          throw new IOException("read " + actual + ", expected " + expected);
        }
        sendRequest(readerUrl + "/actuator/health/readiness", HttpRequest.newBuilder());
      } catch (IOException | InterruptedException e) {
        if (failureCount.incrementAndGet() <= 20) {
          IO.println(Instant.now() + " " + e);
        }
      }
    }
  }

  private String sendRequest(String url, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    requestCount.incrementAndGet();
    HttpResponse<String> response =
        http.send(
            request.uri(URI.create(url)).timeout(Duration.ofSeconds(15)).build(),
            BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(response + ": " + response.body());
    }
    return response.body();
  }
}
