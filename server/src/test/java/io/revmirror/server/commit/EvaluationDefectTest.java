package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.server.index.IndexVerifier;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine throws an unexpected exception whenever an evaluation reads one key. */
class EvaluationDefectTest {
  private static final String DEFECT_KEY = "a/defect";
  private static final String DUE_VALUE = "{'at':'1970-01-01T00:00:00Z'}";

  private boolean hasDefect;

  @AutoClose
  private final TestLeader leader =
      new TestLeader(TestLeader.CONFIG, engine -> injectDefect(Engine.class, engine));

  private final TestSession session = new TestSession(leader);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitIsRejectedForGoodAndPendingCommitsAreKept(boolean isExpensive) {
    session.createIndex(IndexSpec.of("name", "a/", IndexField.ofJson("/name")).asUnique());
    hasDefect = true;
    leader.setPublicationPaused(true);
    session.beginTransaction().putRow("a/1", "{'name':'ann'}").expectCommit();
    session.beginTransaction().putRow("a/2", "{'name':'bob'}").expectCommit();
    TestTransaction failing = session.beginTransaction().putRow(DEFECT_KEY, "{}");

    String message =
        (isExpensive ? failing.makeExpensive() : failing).expectFailure(ErrorCode.INTERNAL);

    assertThat(message).contains("ArithmeticException").doesNotContain("secret");
    session
        .beginTransaction()
        .putRow("a/3", "{'name':'ann'}")
        .expectFailure(ErrorCode.UNIQUE_VIOLATION);
    var count = leader.getPipeline().submitProcedure(0, 0, draft -> draft.countRows(KeyRange.ALL));
    leader.commitAll();
    assertThat(count.resultNow().value()).isEqualTo(2);
    hasDefect = false;
    failing.expectFailure(ErrorCode.TRANSACTION_FENCED);
    assertThat(leader.resolveOutcome(failing.getId())).isEqualTo(new Resolved(false, 0));
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
  }

  @Test
  void otherRowsExpire() {
    session.createIndex(
        IndexSpec.of("expiry", "a/", IndexField.ofJson("/at", FieldType.INSTANT)).asExpiring());
    session
        .beginTransaction()
        .putRow("a/1", DUE_VALUE)
        .putRow(DEFECT_KEY, DUE_VALUE)
        .putRow("a/z", DUE_VALUE)
        .expectCommit();
    hasDefect = true;

    expireRows();
    assertThat(leader.getView().getRowCount()).isOne();

    hasDefect = false;
    expireRows();
    assertThat(leader.getView().getRowCount()).isZero();
  }

  private void expireRows() {
    leader.advanceTime(Duration.ofSeconds(1));
    leader.getPipeline().expireRows(() -> OptionalLong.of(1000));
    leader.commitAll();
  }

  private <T> T injectDefect(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              if (hasDefect
                  && method.getName().equals("getRow")
                  && Arrays.equals((byte[]) arguments[0], Keys.fromString(DEFECT_KEY))) {
                throw new ArithmeticException("secret");
              }
              try {
                Object result = method.invoke(target, arguments);
                return method.getName().equals("openView")
                    ? injectDefect(EngineView.class, (EngineView) result)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
