package io.revmirror.protocol.security;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import java.util.List;
import java.util.function.Predicate;

/**
 * The authenticated other side of a connection.
 *
 * @param keyPrefixes the prefixes to which a reader or writer is limited; empty for all keys
 * @param aliases the other names whose revocation applies to it
 */
public record Identity(String name, Role role, List<String> keyPrefixes, List<String> aliases) {
  /** The identity of every connection without TLS, which is possible on loopback only. */
  public static final Identity LOOPBACK = new Identity("loopback", Role.NODE, List.of());

  public Identity(String name, Role role, List<String> keyPrefixes) {
    this(name, role, keyPrefixes, List.of());
  }

  public Identity {
    aliases = List.copyOf(aliases);
    keyPrefixes = List.copyOf(keyPrefixes);
    if (role.includes(Role.ADMIN) && !keyPrefixes.isEmpty()) {
      throw new IllegalArgumentException("role " + role + " cannot be limited to key prefixes");
    }
    if (keyPrefixes.contains("")) {
      throw new IllegalArgumentException("a key prefix must not be empty");
    }
  }

  /** Returns whether the name or an alias satisfies {@code predicate}. */
  public boolean matchesAnyName(Predicate<String> predicate) {
    return predicate.test(name) || (!aliases.isEmpty() && aliases.stream().anyMatch(predicate));
  }

  public boolean hasRole(Role requiredRole) {
    return role.includes(requiredRole);
  }

  /** Returns whether every key is readable. */
  public boolean canReadAll() {
    return keyPrefixes.isEmpty();
  }

  /** Returns whether each keyspace of {@code scope} lies inside one of the key prefixes. */
  public boolean canReadScope(Scope scope) {
    return canReadAll() || scope.getPrefixes().stream().allMatch(this::canReadKey);
  }

  public boolean canReadKey(byte[] key) {
    return canReadAll()
        || keyPrefixes.stream().anyMatch(prefix -> Keys.hasPrefix(key, Keys.fromString(prefix)));
  }

  /** Returns whether one prefix covers {@code range}. For an index, pass its key prefix's range. */
  public boolean canReadRange(KeyRange range) {
    return canReadAll()
        || keyPrefixes.stream()
            .anyMatch(prefix -> KeyRange.ofPrefix(Keys.fromString(prefix)).encloses(range));
  }
}
