package io.revmirror.server.schema;

import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import java.util.List;
import java.util.Optional;

/** Moves a schema from the rules of 0.6.0 to the current ones. */
public final class RuleUpgrade {
  /** The keywords and formats whose meaning has changed, and the escape that can spell any name. */
  private static final List<String> AFFECTED_TEXTS =
      List.of("pattern", "email", "hostname", "ipv4", "ipv6", "uri", "uuid", "\\u");

  private RuleUpgrade() {}

  /**
   * Returns {@code definition} under the current rules. Every member must have run 0.7.0. A running
   * check starts again, and the rows are to be rechecked unless the rules agree on the document.
   */
  public static SchemaDefinition upgradeDefinition(SchemaDefinition definition) {
    if (!definition.hasLegacyRules()) {
      return definition;
    }
    byte[] prefix = definition.prefix();
    Optional<Check> check =
        definition
            .getRunningCheck()
            .map(running -> Check.ofStart(running.id(), running.document(), prefix))
            .or(definition::check);
    Optional<Check> recheck =
        definition
            .document()
            .filter(document -> AFFECTED_TEXTS.stream().anyMatch(document::contains))
            .map(document -> Check.ofStart(0, document, prefix));
    return new SchemaDefinition(
        prefix, definition.document(), check, /* hasLegacyRules= */ false, recheck);
  }
}
