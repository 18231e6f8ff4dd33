package io.revmirror.etcd.call;

import io.grpc.Deadline;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The permission to execute a write.
 *
 * @param deadline by when a leader must accept the write
 * @param renewal yields a later deadline if the client still waits. Call it only after the write
 *     has timed out without an effect. Null if {@code deadline} is final.
 */
public record WriteAdmission(
    Deadline deadline, @Nullable Supplier<CompletableFuture<WriteAdmission>> renewal) {}
