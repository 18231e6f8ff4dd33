package io.revmirror.server.propagation;

import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Times the core loop's work for one barrier whose reports arrive singly, in random order. Compile
 * and run it with an installation's lib/* on the class path.
 */
public class PermitScan {
  static class Channel implements MinRevisionChannel {
    @Override
    public void requestMinRevision(long revision) {}
  }

  public static void main(String[] arguments) {
    Deque<Runnable> tasks = new ArrayDeque<>();
    EventLoop loop =
        new EventLoop() {
          @Override
          public void execute(Runnable task) {
            tasks.add(task);
          }

          @Override
          public Cancellable schedule(long delayNanos, Runnable task) {
            return () -> {};
          }

          @Override
          public boolean isInEventLoop() {
            return true;
          }

          @Override
          public void close() {}
        };
    Runnable drain =
        () -> {
          while (!tasks.isEmpty()) {
            tasks.remove().run();
          }
        };
    for (int holderCount : List.of(15, 250, 512)) {
      ReadPermits permits = new ReadPermits(loop, () -> 0);
      List<Channel> channels = new ArrayList<>();
      for (int id = 0; id < holderCount; id++) {
        channels.add(new Channel());
        permits.recordReport(channels.getLast(), "", new MinRevisionReport(id, 0));
        permits.recordProbe(channels.getLast());
      }
      long[] nanos = new long[1000];
      for (int revision = 1; revision <= nanos.length; revision++) {
        Collections.shuffle(channels);
        long startNanos = System.nanoTime();
        int index = revision - 1;
        permits.waitForHolders(revision, () -> nanos[index] = System.nanoTime() - startNanos);
        drain.run();
        for (Channel channel : channels) {
          permits.recordReport(channel, "", new MinRevisionReport(0, revision));
          drain.run();
        }
      }
      Arrays.sort(nanos);
      System.out.println(holderCount + " holders: median " + nanos[500] / 1000 + " us");
    }
  }
}
