package io.revmirror.client.internal.codec;

/** The major versions of Jackson, recognized by name because either may be absent at run time. */
public enum JacksonVersion {
  JACKSON_2("Jackson 2", "com.fasterxml.jackson.databind."),
  JACKSON_3("Jackson 3", "tools.jackson.databind.");

  private final String displayName;
  private final String packagePrefix;

  JacksonVersion(String displayName, String packagePrefix) {
    this.displayName = displayName;
    this.packagePrefix = packagePrefix;
  }

  /** Returns the version whose {@code ObjectMapper} class {@code mapper} is an instance of. */
  public static JacksonVersion ofMapper(Object mapper) {
    for (Class<?> type = mapper.getClass(); type != null; type = type.getSuperclass()) {
      for (JacksonVersion version : values()) {
        if (type.getName().equals(version.packagePrefix + "ObjectMapper")) {
          return version;
        }
      }
    }
    throw new IllegalArgumentException(
        "mapper must be an ObjectMapper of Jackson 2 or 3, not " + mapper.getClass().getName());
  }

  JacksonVersion getOtherVersion() {
    return this == JACKSON_2 ? JACKSON_3 : JACKSON_2;
  }

  boolean containsClass(Class<?> type) {
    return type.getName().startsWith(packagePrefix);
  }

  @Override
  public String toString() {
    return displayName;
  }
}
