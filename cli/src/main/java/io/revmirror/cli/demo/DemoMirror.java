package io.revmirror.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.cli.command.Json;
import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Table;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A mirror process of the demo. For each revision on standard input it prints what it saw. */
final class DemoMirror implements ChangeListener {
  record Permission(String subject, String device) {}

  /** {@code visibleNanos} is on the monotonic clock, which all processes of a machine share. */
  record Observation(long revision, List<String> devices, long visibleNanos, long reloadCount) {}

  static final Table<Permission> PERMISSIONS = Table.ofJson("permissions/", Permission.class);
  static final Index<Permission> BY_SUBJECT = PERMISSIONS.getIndex("permissions_by_subject");
  static final String SUBJECT = "driver-7";

  private final Map<Long, CompletableFuture<Long>> visibleNanosByRevision =
      new ConcurrentHashMap<>();

  public static void main(String[] arguments) throws IOException {
    try (Mirror mirror = Mirror.builder().endpoints(String.join(",", arguments)).connect()) {
      DemoMirror listener = new DemoMirror();
      mirror.addListener(listener);
      System.out.println("ready");
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        System.out.println(Json.toLine(listener.observeRevision(mirror, Long.parseLong(line))));
      }
    }
  }

  @Override
  public void onCommit(CommitEvent event) {
    getVisibleNanos(event.getRevision()).complete(System.nanoTime());
  }

  @Override
  public void onReload(long revision) {
    getVisibleNanos(revision).complete(System.nanoTime());
  }

  private Observation observeRevision(Mirror mirror, long revision) {
    long visibleNanos = getVisibleNanos(revision).orTimeout(30, TimeUnit.SECONDS).join();
    ReadResult<List<String>> devices =
        mirror.read(
            view ->
                view.find(BY_SUBJECT, SUBJECT).stream().map(row -> row.value().device()).toList());
    return new Observation(
        devices.revision(), devices.value(), visibleNanos, mirror.getStatistics().reloadCount());
  }

  private CompletableFuture<Long> getVisibleNanos(long revision) {
    return visibleNanosByRevision.computeIfAbsent(revision, _ -> new CompletableFuture<>());
  }
}
