package io.revmirror.client.internal.sync;

import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Endpoint;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror holds, and where it may get its copy besides the store nodes.
 *
 * @param cacheDirectory holds a copy for the next start, or null for none
 * @param peerEndpoint the address on which chunks are served to other mirrors, or null for none
 */
public record LoadOptions(
    Scope scope,
    @Nullable Path cacheDirectory,
    @Nullable Endpoint peerEndpoint,
    CompressionPolicy compression) {}
