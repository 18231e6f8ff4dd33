package io.revmirror.server.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class IndexDeriverTest {
  @Test
  void nestedPrefixesDoNotMultiplyTheCompiledPointers() {
    IndexCatalog catalog = IndexCatalog.EMPTY;
    for (int id = 1; id <= 256; id++) {
      IndexField field = IndexField.ofJson("/" + id + "x".repeat(990));
      catalog =
          catalog.withIndex(
              IndexDefinition.ofReady(id, IndexSpec.of("index" + id, "p".repeat(id), field)));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    IndexDeriver deriver = new IndexDeriver(catalog);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(8 << 20);
    assertThat(deriver.countIndexes(new byte[] {'p', 'p'})).isEqualTo(2);
  }
}
