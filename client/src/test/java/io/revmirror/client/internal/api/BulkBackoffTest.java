package io.revmirror.client.internal.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.protocol.ErrorCode;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkBackoffTest {
  @Test
  void overloadIsRetriedButALostQuorumIsNot() {
    Iterator<ErrorCode> refusals =
        List.of(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED, ErrorCode.NO_QUORUM).iterator();
    Client client =
        (Client)
            Proxy.newProxyInstance(
                Client.class.getClassLoader(),
                new Class<?>[] {Client.class},
                (_, _, _) ->
                    CompletableFuture.failedFuture(
                        new UnavailableException(refusals.next(), "refused")));
    List<Long> delaysNanos = new ArrayList<>();
    OverloadBackoff backoff =
        new OverloadBackoff(nanos -> CompletableFuture.completedFuture(delaysNanos.add(nanos)));
    try (BulkWriter writer =
        new DefaultBulkWriter(
            client,
            client::transactAsync,
            backoff,
            new UniqueIndexCoverage(CompletableFuture::new, () -> false, () -> 0),
            TransactionOptions.DEFAULT,
            new JobGuards(_ -> {}))) {
      writer.put(new byte[] {1}, new byte[] {2});
      assertThatThrownBy(writer::flush)
          .isInstanceOfSatisfying(
              UnavailableException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.NO_QUORUM));
      assertThat(writer.getSavedCount()).isZero();
      assertThat(delaysNanos).containsExactly(10_000_000L, 10_000_000L);
    }
  }
}
