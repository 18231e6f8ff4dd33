package io.revmirror.client.internal.peer;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.snapshot.ChunkRedirect;
import io.revmirror.protocol.transfer.BandwidthBudget;
import io.revmirror.protocol.transfer.SnapshotSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the chunks of this mirror's latest download to other mirrors. It has its own loop and disk
 * worker, so uploads never delay the stream. Sharing is best-effort: if the spool cannot be
 * written, the mirror's own load continues and its peers use other sources. Thread-safe.
 */
public final class PeerServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerServer.class);

  private final Environment environment;
  private final Path spoolDirectory;
  private final EventLoop loop;
  private final WorkerPool diskWorker;
  private final SpoolService service;
  private final Listener listener;

  private PeerServer(
      Environment environment,
      Endpoint endpoint,
      Path spoolDirectory,
      Function<Identity, @Nullable Failure> revocationCheck) {
    this.environment = environment;
    this.spoolDirectory = spoolDirectory;
    this.loop = environment.createEventLoop("revmirror-peer");
    this.diskWorker = environment.createWorkerPool("revmirror-peer-disk", 1);
    this.service = new SpoolService(loop, diskWorker, revocationCheck);
    try {
      this.listener =
          environment
              .getNetwork()
              .listen(
                  endpoint,
                  List.of(loop),
                  _ -> new PeerConnectionHandler(service, revocationCheck));
    } catch (RuntimeException e) {
      loop.close();
      diskWorker.close();
      throw e;
    }
  }

  /** Listens on {@code endpoint}, with the exceptions of {@link Network#listen}. */
  public static PeerServer start(
      Environment environment,
      Endpoint endpoint,
      Path spoolDirectory,
      Function<Identity, @Nullable Failure> revocationCheck) {
    return new PeerServer(environment, endpoint, spoolDirectory, revocationCheck);
  }

  public int getPort() {
    return listener.getEndpoint().port();
  }

  /** Returns sinks that also offer each chunk that {@code sinkFactory}'s sinks accept to peers. */
  public <T> SnapshotSink.Factory<T> shareChunks(SnapshotSink.Factory<T> sinkFactory) {
    return manifest -> {
      SnapshotSink<T> sink = sinkFactory.openSink(manifest);
      try {
        String name = "revmirror-%016x.spool".formatted(environment.getRandom().nextLong());
        environment.getDisk().createDirectories(spoolDirectory);
        ChunkSpool spool =
            new ChunkSpool(environment.getDisk(), spoolDirectory.resolve(name), manifest);
        loop.execute(() -> service.replaceSpool(spool));
        return new SharingSink<>(sink, spool);
      } catch (IOException e) {
        logSpoolFailure(e);
        return sink;
      }
    };
  }

  @Override
  public void close() {
    listener.close();
    loop.execute(
        () -> {
          service.replaceSpool(null);
          diskWorker.close();
        });
    loop.close();
  }

  private void logSpoolFailure(IOException error) {
    LOGGER.warn(
        "Not sharing the snapshot with other mirrors: cannot write to {}", spoolDirectory, error);
  }

  private final class SharingSink<T> implements SnapshotSink<T> {
    private final SnapshotSink<T> sink;
    private final ChunkSpool spool;
    private volatile boolean hasSpoolFailed;

    SharingSink(SnapshotSink<T> sink, ChunkSpool spool) {
      this.sink = sink;
      this.spool = spool;
    }

    @Override
    public void setUploadBudget(BandwidthBudget budget) {
      loop.execute(() -> service.setBudget(budget));
    }

    @Override
    public void acceptChunk(int chunkIndex, byte[] chunk) throws IOException {
      sink.acceptChunk(chunkIndex, chunk);
      if (hasSpoolFailed) {
        return;
      }
      try {
        spool.writeChunk(chunkIndex, chunk);
        loop.execute(service::serveWaitingRequests);
      } catch (IOException e) {
        hasSpoolFailed = true;
        logSpoolFailure(e);
        loop.execute(() -> service.removeSpool(spool));
      }
    }

    @Override
    public T finish() throws IOException {
      return sink.finish();
    }

    @Override
    public void discardResult(T result) {
      sink.discardResult(result);
    }

    @Override
    public void close() throws IOException {
      loop.schedule(ChunkRedirect.PEER_RETENTION_NANOS, () -> service.removeSpool(spool));
      sink.close();
    }
  }
}
