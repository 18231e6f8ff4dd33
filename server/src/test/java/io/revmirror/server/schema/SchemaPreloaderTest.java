package io.revmirror.server.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SchemaPreloaderTest {
  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final List<Runnable> tasks = new ArrayList<>();
  private final SchemaPreloader preloader = new SchemaPreloader(tasks::add);
  private int openedViewCount;

  @Test
  void publicationThatExpiresItsViewDoesNotFailThePreloader() {
    engine.setMaxRetainedBytes(0);
    setSchema("a/");
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          Object result = method.invoke(engine, arguments);
          if (method.getName().equals("openView") && openedViewCount++ == 0) {
            overwriteRow();
          }
          return result;
        };

    preloader.preloadSchemas(
        (Engine)
            Proxy.newProxyInstance(
                Engine.class.getClassLoader(), new Class<?>[] {Engine.class}, handler));

    assertThat(openedViewCount).isEqualTo(2);
    assertThat(tasks).hasSize(1);
  }

  @Test
  void busyWorkerGetsOneTaskAndThenTheLatestCatalog() {
    for (String prefix : List.of("a/", "b/", "c/")) {
      setSchema(prefix);
      preloader.preloadSchemas(engine);
    }
    assertThat(tasks).hasSize(1);

    tasks.removeFirst().run();
    preloader.preloadSchemas(engine);
    assertThat(tasks).hasSize(1);
  }

  private void setSchema(String prefix) {
    SchemaDefinition schema = SchemaDefinition.ofDocument(Keys.fromString(prefix), "true", false);
    publishCommit(builder -> builder.putPrefixEntry(schema.toEntry()));
  }

  private void overwriteRow() {
    for (int count = 0; count < 100; count++) {
      publishCommit(builder -> builder.putRow(Keys.fromString("a/1"), new byte[100_000], 2, 1));
    }
  }

  private void publishCommit(Consumer<ChangeBatchBuilder> changes) {
    EngineView view = engine.getWriterView();
    ChangeBatchBuilder builder = new ChangeBatchBuilder(view.getRevision(), view.getHistoryHash());
    changes.accept(builder.beginCommit(TransactionId.NONE));
    engine.apply(builder.endCommit().build());
    engine.publish();
  }
}
