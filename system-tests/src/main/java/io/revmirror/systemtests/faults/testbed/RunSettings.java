package io.revmirror.systemtests.faults.testbed;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run on one cluster.
 *
 * @param directory an empty directory for histories, logs and data
 * @param faketimeLibrary libfaketime, or null to run without wall-clock steps
 */
public record RunSettings(
    Path directory, long seed, @Nullable Path faketimeLibrary, boolean usesTls) {}
