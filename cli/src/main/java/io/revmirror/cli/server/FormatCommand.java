package io.revmirror.cli.server;

import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.server.RestoredClusterId;
import io.revmirror.server.StoreNode;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Formats the data directory of a founding member. */
@Command(
    name = "format",
    description = {
      "Format a data directory for a new cluster.",
      "Run it once on each founding node, with one cluster id. Never run it for a node of an existing cluster: such a node starts on an empty directory and recovers from its peers."
    })
public final class FormatCommand extends NodeCommand {
  @Option(
      names = "--cluster-id",
      paramLabel = "UUID",
      description = "The id that formatting the first node printed. Default: a new id.")
  UUID clusterId = UUID.randomUUID();

  @Override
  protected void run() throws IOException {
    if (RestoredClusterId.isRestoredId(clusterId)) {
      // Both logs would start alike, so the empty one could win the first election.
      throw new IllegalArgumentException(
          "--cluster-id "
              + clusterId
              + " is a version 7 UUID, which only `restore` generates; run `restore` on this node too");
    }
    StoreNode.format(createNodeConfig(), new LocalDisk(), clusterId);
    printResult(
        Map.of("cluster_id", clusterId.toString()),
        "formatted %s as node %d of cluster %s".formatted(dataDirectory, nodeId, clusterId));
  }
}
