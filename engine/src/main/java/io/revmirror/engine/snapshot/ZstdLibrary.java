package io.revmirror.engine.snapshot;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;

/** The native code that compresses snapshots and streams. */
public final class ZstdLibrary {
  private ZstdLibrary() {}

  /** Links the library's functions, which takes a new JVM 0.2 s in its first decompression. */
  public static void linkFunctions() {
    new ZstdDecompressCtx().close();
  }

  /**
   * Loads the library, so that a process fails at its start and not at its first snapshot.
   *
   * @throws IllegalStateException with the cause and its remedy
   */
  public static void requireLoaded() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IllegalStateException(
          "cannot load the native zstd library through the temporary directory %s. If that is noexec or read-only, set -DZstdTempFolder to a directory that is writable and executable. Cause: %s"
              .formatted(
                  System.getProperty("ZstdTempFolder", System.getProperty("java.io.tmpdir")),
                  e.toString().lines().findFirst().orElseThrow()),
          e);
    }
  }
}
