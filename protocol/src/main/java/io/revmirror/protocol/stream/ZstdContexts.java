package io.revmirror.protocol.stream;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * The zstd contexts of the current thread. Creating one costs more than using it on a small batch.
 * Netty frees them when one of its threads ends.
 */
record ZstdContexts(ZstdCompressCtx compressor, ZstdDecompressCtx decompressor) {
  private static final int COMPRESSION_LEVEL = 1;

  private static final FastThreadLocal<ZstdContexts> CONTEXTS =
      new FastThreadLocal<>() {
        @Override
        protected ZstdContexts initialValue() {
          return new ZstdContexts(
              new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL), new ZstdDecompressCtx());
        }

        @Override
        protected void onRemoval(ZstdContexts contexts) {
          contexts.compressor().close();
          contexts.decompressor().close();
        }
      };

  static ZstdContexts getForCurrentThread() {
    return CONTEXTS.get();
  }
}
