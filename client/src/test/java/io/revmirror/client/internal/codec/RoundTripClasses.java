package io.revmirror.client.internal.codec;

import static com.fasterxml.jackson.annotation.JsonProperty.Access.READ_ONLY;
import static com.fasterxml.jackson.annotation.JsonProperty.Access.WRITE_ONLY;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.Date;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/** The value classes of {@link RoundTripTest}. */
@SuppressWarnings({
  "UnusedMethod",
  "UnusedVariable",
  "EffectivelyPrivate",
  "FieldCanBeStatic",
  "serial"
}) // Jackson uses them.
final class RoundTripClasses {
  private RoundTripClasses() {}

  // Collections with only a getter.

  static class InitialElements {
    final List<String> list = new ArrayList<>(List.of("viewer"));

    public List<String> getRoles() {
      return list;
    }
  }

  static final class ModifiableView {
    public List<String> members = new ArrayList<>();

    public List<String> getView() {
      return Collections.synchronizedList(members);
    }
  }

  static final class UnmodifiableView {
    private final Set<String> values = new HashSet<>();

    public Set<String> getTags() {
      return Collections.unmodifiableSet(values);
    }
  }

  static final class MergedGetter {
    private final Map<String, String> entries = new HashMap<>();

    @JsonMerge
    public Map<String, String> getLabels() {
      return entries;
    }
  }

  record ComputedMap(List<String> members) {
    public Map<Class<?>, List<String>> getByType() {
      return Map.of(String.class, members);
    }
  }

  record NestedGetter(Map<String, List<Box<InitialElements[]>>> values) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(GetterSubtype.class))
  interface GetterSupertype {}

  static final class GetterSubtype extends InitialElements implements GetterSupertype {}

  static final class UnwrappedGetter {
    @JsonUnwrapped public InitialElements part;
  }

  record RefinedGetter(
      @JsonDeserialize(as = GetterSubtype.class)
          @tools.jackson.databind.annotation.JsonDeserialize(as = GetterSubtype.class)
          Object value) {}

  @JsonDeserialize(as = SubstitutedGetter.class)
  @tools.jackson.databind.annotation.JsonDeserialize(as = SubstitutedGetter.class)
  interface Substituted {}

  static final class SubstitutedGetter extends InitialElements implements Substituted {}

  // Members that are read but not written.

  static final class IgnoredAdmin {
    public String name;
    @JsonIgnore boolean isAdmin;

    @JsonProperty
    public void setAdmin(boolean value) {
      isAdmin = value;
    }
  }

  static class IgnoredPassword {
    public String name;
    @JsonIgnore transient String password;
  }

  static final class SubclassSetter extends IgnoredPassword {
    @JsonProperty
    public void setPassword(String value) {
      password = value;
    }
  }

  static final class SetterOnly {
    public String name;
    String address;

    public void setEmail(String email) {
      address = email.toLowerCase(Locale.ROOT);
    }
  }

  record WriteOnly(String name, @JsonProperty(access = WRITE_ONLY) String hash) {}

  @JsonIgnoreProperties(value = "email", allowSetters = true)
  static final class AllowSetters {
    public String name;
    public String email;
  }

  static final class RenamedParameter {
    public String name;
    @JsonIgnore String passwordHash;

    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    RenamedParameter(@JsonProperty("password_hash") String hash) {
      passwordHash = hash;
    }
  }

  static final class IgnoredParameter {
    public String name;
    @JsonIgnore final String pin;

    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    IgnoredParameter(@JsonProperty("pin") String pin) {
      this.pin = pin;
    }
  }

  static final class AnySetterOnly {
    public String name;
    @JsonIgnore final Map<String, Object> others = new HashMap<>();

    @JsonAnySetter
    void setOther(String key, Object value) {
      others.put(key, value);
    }
  }

  @JsonDeserialize(builder = BuiltPin.Builder.class)
  @tools.jackson.databind.annotation.JsonDeserialize(builder = BuiltPin.Builder.class)
  static final class BuiltPin {
    public String name;
    transient String pin;

    static final class Builder {
      private final BuiltPin result = new BuiltPin();

      public Builder withName(String value) {
        result.name = value;
        return this;
      }

      public Builder withPin(String value) {
        result.pin = value;
        return this;
      }

      public BuiltPin build() {
        return result;
      }
    }
  }

  record NestedWriteOnly(String name, List<WriteOnly> logins) {}

  // Classes whose shape is ordinary, and of which only some values round-trip.

  static class Token {
    public String name;
    private boolean revoked;

    static Token of(String name, boolean revoked) {
      Token token = new Token();
      token.name = name;
      token.revoked = revoked;
      return token;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Token token && Objects.equals(name, token.name);
    }

    @Override
    public int hashCode() {
      return Objects.hashCode(name);
    }
  }

  static final class TokenSubclass extends Token {
    public long expiresAt = 5;

    static TokenSubclass createRevoked() {
      TokenSubclass token = new TokenSubclass();
      ((Token) token).revoked = true;
      return token;
    }
  }

  static final class Tokens {
    public Token one;
    public List<Token> list;
    public Set<Token> set;
    public Map<String, Token> map;
    public Token[][] array;
    public Object untyped;
  }

  static final class Salting {
    private String hash;

    public String getPassword() {
      return hash;
    }

    public void setPassword(String password) {
      hash = "h" + Objects.hashCode(password);
    }
  }

  record Masked(String token) {
    @Override
    public String token() {
      return "***";
    }
  }

  record ReadOnlyFlag(String name, @JsonProperty(access = READ_ONLY) boolean approved) {}

  static final class MergedList {
    @JsonMerge public List<String> roles = new ArrayList<>(List.of("viewer"));
  }

  static final class TriState {
    private Boolean allowed;

    public Boolean getAllowed() {
      return allowed != null && allowed;
    }

    public void setAllowed(Boolean value) {
      allowed = value;
    }
  }

  static final class HiddenTime {
    public String name;
    private final Instant createdAt;

    HiddenTime() {
      this(Instant.ofEpochSecond(5, 2));
    }

    HiddenTime(Instant createdAt) {
      this.createdAt = createdAt;
    }
  }

  record TwelveHourClock(@JsonFormat(pattern = "yyyy-MM-dd hh:mm", timezone = "UTC") Date end) {}

  static final class LockableList extends ArrayList<String> {
    boolean locked;
  }

  static final class NegatableList extends AbstractList<String> {
    boolean negated;

    @Override
    public String get(int index) {
      throw new IndexOutOfBoundsException(index);
    }

    @Override
    public int size() {
      return 0;
    }
  }

  record NegatableRule(NegatableList users) {}

  static final class TransientGrant {
    private transient boolean isGranted = true;

    public boolean isAdmin() {
      return isGranted;
    }

    public void setAdmin(boolean value) {
      isGranted |= value;
    }

    void revokeAdmin() {
      isGranted = false;
    }
  }

  record Scoped(@JsonValue String name, String scope) {
    @JsonCreator
    static Scoped parseName(String name) {
      return new Scoped(name, "*");
    }
  }

  static final class Undecodable {
    public final String text;

    Undecodable(String user, int code) {
      text = user + code;
    }

    Undecodable(String user, long code) {
      text = user + code;
    }
  }

  record ByClassName(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Marker value) {}

  interface Marker {}

  record UnlistedSubtype(@JsonProperty(access = WRITE_ONLY) String hash) implements Marker {}

  // Ordinary classes.

  record Box<T>(T content) {}

  enum Role {
    READER,
    OWNER {
      @Override
      public String toString() {
        return "OWNER";
      }
    }
  }

  record Normalizing(String email, List<String> tags) {
    Normalizing {
      email = email.toLowerCase(Locale.ROOT);
      tags = tags == null ? List.of() : List.copyOf(tags);
    }

    public String getDomain() {
      return email.substring(email.indexOf('@') + 1);
    }

    @JsonProperty(access = READ_ONLY)
    public List<String> getAll() {
      return tags;
    }

    @JsonIgnore
    public Set<String> getDistinct() {
      return Set.copyOf(tags);
    }
  }

  static final class Bean {
    private boolean isAdmin = true;
    private String mName = "ann";
    private List<String> roles;
    private final Object lock = new Object();
    transient int cachedHash;
    @JsonIgnore String note;
    private String session;

    public boolean isAdmin() {
      return isAdmin;
    }

    public void setAdmin(boolean value) {
      isAdmin = value;
    }

    public String getName() {
      return mName;
    }

    public void setName(String value) {
      mName = value;
    }

    public List<String> getRoles() {
      return roles == null ? List.of() : Collections.unmodifiableList(roles);
    }

    public void setRoles(List<String> value) {
      roles = new ArrayList<>(value);
    }

    @JsonIgnore
    public String getSession() {
      return session;
    }

    public void setSession(String value) {
      session = value;
    }

    public InitialElements getDefaults() {
      return new InitialElements();
    }
  }

  @JsonIgnoreProperties("note")
  record IgnoredComponents(String name, String note, @JsonIgnore String session) {}

  /** What Lombok generates for {@code @Value @Builder @Jacksonized} and {@code @Singular}. */
  @JsonDeserialize(builder = Built.Builder.class)
  @tools.jackson.databind.annotation.JsonDeserialize(builder = Built.Builder.class)
  static final class Built {
    private final String name;
    private final List<String> roles;

    /** Generated for a cached {@code hashCode}. */
    transient int hashCodeCache;

    private Built(String name, List<String> roles) {
      this.name = name;
      this.roles = roles;
    }

    public String getName() {
      return name;
    }

    public List<String> getRoles() {
      return roles;
    }

    @JsonPOJOBuilder(withPrefix = "")
    @tools.jackson.databind.annotation.JsonPOJOBuilder(withPrefix = "")
    static final class Builder {
      private String name;
      private final List<String> roles = new ArrayList<>();

      public Builder name(String value) {
        name = value;
        return this;
      }

      public Builder role(String value) {
        roles.add(value);
        return this;
      }

      public Builder roles(Collection<? extends String> values) {
        roles.addAll(values);
        return this;
      }

      public Built build() {
        return new Built(name, List.copyOf(roles));
      }
    }
  }

  static final class Immutable {
    private final String name;
    private final Set<Role> roles;

    @JsonCreator
    Immutable(@JsonProperty("name") String name, @JsonProperty("roles") Set<Role> roles) {
      this.name = name;
      this.roles = Set.copyOf(roles);
    }

    public String getName() {
      return name;
    }

    public Set<Role> getRoles() {
      return roles;
    }
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Allow.class, name = "allow"),
    @JsonSubTypes.Type(value = Deny.class, name = "deny")
  })
  sealed interface Rule {
    String getType();
  }

  record Allow(String email) implements Rule {
    @Override
    public String getType() {
      return "allow";
    }

    public String getDomain() {
      return email.substring(email.indexOf('@') + 1);
    }
  }

  record Deny(String domain) implements Rule {
    @Override
    public String getType() {
      return "deny";
    }
  }

  record Policy(Set<Rule> rules, Map<String, Rule> named) {}

  static final class Flattened {
    @JsonUnwrapped(prefix = "by_")
    public Normalizing issuer;
  }

  record FlattenedRecord(@JsonUnwrapped Token token, int level) {}

  static final class ExternalTypeId {
    @JsonTypeInfo(
        use = JsonTypeInfo.Id.NAME,
        include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
        property = "kind")
    @JsonSubTypes(@JsonSubTypes.Type(value = Token.class, name = "token"))
    public Object payload;
  }

  static final class Extensible {
    @JsonIgnore final Map<String, Object> others = new HashMap<>();

    @JsonAnyGetter
    Map<String, Object> getOthers() {
      return others;
    }

    @JsonAnySetter
    void setOther(String key, Object value) {
      others.put(key, value);
    }
  }

  static final class Parent {
    @JsonManagedReference public Set<Child> children = new HashSet<>();
  }

  static final class Child {
    public String name;
    @JsonBackReference public Parent parent;
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static final class Node {
    public String name;
    public List<Node> neighbors = new ArrayList<>();

    @JsonIgnoreProperties("neighbors")
    public Node copy;

    boolean visited;
  }

  static final class JdkTypes {
    public BigDecimal price;
    public byte[] digest;
    public double[] weights;
    public Map<UUID, Set<Role>> roles;
    public Map<Integer, Locale> locales;
    public URI home;
    public Pattern pattern;
    public AtomicLong counter;
    public Deque<String> queue;
    public Date date;
    public Currency currency;
    public char initial;
  }

  record Optionals(Optional<Token> present, Optional<String> absent, OptionalInt number) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Sparse(List<String> allowedAddresses, String note) {}

  static final class TransientMember {
    private transient boolean isActive = true;

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    @JsonProperty
    public boolean isActive() {
      return isActive;
    }

    @JsonProperty
    public void setActive(boolean value) {
      isActive = value;
    }
  }
}
