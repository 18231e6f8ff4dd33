package io.revmirror.raft.model;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of the cluster, sorted by id.
 *
 * @param leavingId a node that was just removed, or {@link Member#NONE}. Its removal may never
 *     commit, so a cold start still needs its vote.
 * @param removedIds the ids of former members whose removal has committed, or, for a replica,
 *     commits with this membership. They are never reused, so that a cold start can tell a removed
 *     node from one that an old disk has not heard of.
 * @param incarnationsById the only incarnation of each node whose votes and acknowledgements may
 *     count. A node has none until a leader starts to admit it.
 * @param formatVersion the format of the newest release that every member has run. Only entries
 *     after such a membership may use other formats that this release introduced.
 * @param revokedNames the identities that nodes refuse, sorted
 * @param identityNamesById the name in the certificate with which each member last connected to a
 *     leader. In an upgraded cluster its aliases follow; see {@link #joinIdentityNames}.
 * @param vouchedLog the log of the last vouch.
 */
public record Membership(
    List<Member> members,
    int leavingId,
    List<Integer> removedIds,
    Map<Integer, Long> incarnationsById,
    int formatVersion,
    List<String> revokedNames,
    Map<Integer, String> identityNamesById,
    VouchedLog vouchedLog) {
  /** The format of 0.7.0. It has the fields of 0.6.0, which refuses it. */
  public static final int FORMAT_VERSION = 7;

  /** Written until every member has run 0.7.0. Memberships of earlier formats decode as this. */
  public static final int FORMAT_VERSION_OF_0_6_0 = 6;

  /** The membership known to a node with an empty disk. */
  public static final Membership EMPTY = of(List.of()).withUpgraded(false);

  /** Stands for the incarnation of a node that no leader has started to admit. */
  public static final long NO_INCARNATION = 0;

  private static final String NAME_SEPARATOR = "\0";

  private static final byte FORMAT_VERSION_OF_0_5_0 = 5;
  private static final byte FORMAT_VERSION_WITHOUT_NAMES = 2;
  private static final byte FORMAT_VERSION_WITHOUT_INCARNATIONS = 1;

  public Membership {
    members = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    removedIds = List.copyOf(removedIds);
    revokedNames = List.copyOf(new TreeSet<>(revokedNames));
    incarnationsById = Collections.unmodifiableMap(new TreeMap<>(incarnationsById));
    identityNamesById = Collections.unmodifiableMap(new TreeMap<>(identityNamesById));
    Set<Integer> usedIds = new HashSet<>(removedIds);
    for (Member member : members) {
      if (!usedIds.add(member.id())) {
        throw new IllegalArgumentException(
            "member id " + member.id() + " belongs to a current or removed member");
      }
    }
  }

  public static Membership of(List<Member> members) {
    return new Membership(
        members,
        Member.NONE,
        List.of(),
        Map.of(),
        FORMAT_VERSION,
        List.of(),
        Map.of(),
        VouchedLog.NONE);
  }

  public @Nullable Member findMember(int id) {
    for (Member member : members) {
      if (member.id() == id) {
        return member;
      }
    }
    return null;
  }

  public boolean isVoter(int id) {
    Member member = findMember(id);
    return member != null && member.voter();
  }

  /** Includes a {@link Member.Kind#PENDING_REPLICA}. */
  public boolean isReplica(int id) {
    Member member = findMember(id);
    return member != null && member.isReplica();
  }

  public boolean hasIncarnation(int id, long incarnation) {
    Long recorded = incarnationsById.get(id);
    return recorded != null && recorded == incarnation;
  }

  public long getIncarnation(int id) {
    return incarnationsById.getOrDefault(id, NO_INCARNATION);
  }

  /** Returns a checksum that every cold start after a reboot changes, or 0 without incarnations. */
  public long sumIncarnations() {
    long sum = 0;
    for (long incarnation : incarnationsById.values()) {
      sum += incarnation;
    }
    return sum;
  }

  /** Returns the value of {@link #identityNamesById} for a name and its aliases. */
  public static String joinIdentityNames(String name, List<String> aliases) {
    return aliases.isEmpty() ? name : name + NAME_SEPARATOR + String.join(NAME_SEPARATOR, aliases);
  }

  /** Returns what this format stores of {@code joinedNames}: 0.6.0 expects no aliases. */
  public String selectStoredNames(String joinedNames) {
    int separatorIndex = isUpgraded() ? -1 : joinedNames.indexOf(NAME_SEPARATOR);
    return separatorIndex < 0 ? joinedNames : joinedNames.substring(0, separatorIndex);
  }

  /** Returns whether a current member last connected with the name or alias {@code name}. */
  public boolean isMemberIdentity(String name) {
    String delimitedName = NAME_SEPARATOR + name + NAME_SEPARATOR;
    return members.stream()
        .flatMap(member -> Stream.ofNullable(identityNamesById.get(member.id())))
        .anyMatch(names -> (NAME_SEPARATOR + names + NAME_SEPARATOR).contains(delimitedName));
  }

  public long countVoters(IntPredicate predicate) {
    return members.stream().filter(member -> member.voter() && predicate.test(member.id())).count();
  }

  public boolean hasVoters() {
    return members.stream().anyMatch(Member::voter);
  }

  /** Returns whether more than half of the voters have an id that satisfies {@code predicate}. */
  public boolean hasMajority(IntPredicate predicate) {
    return getMajorityValue(id -> predicate.test(id) ? 1 : 0) == 1;
  }

  /** Returns the greatest value that a majority of voters have reached, or 0 without voters. */
  public long getMajorityValue(IntToLongFunction valueById) {
    long[] values = new long[members.size()];
    int voterCount = 0;
    for (Member member : members) {
      if (member.voter()) {
        values[voterCount++] = valueById.applyAsLong(member.id());
      }
    }
    Arrays.sort(values, 0, voterCount);
    return voterCount == 0 ? 0 : values[(voterCount - 1) / 2];
  }

  /** Returns a membership with {@code member} added, or replacing the member with its id. */
  public Membership withMember(Member member) {
    List<Member> newMembers = new ArrayList<>(getMembersExcept(member.id()));
    newMembers.add(member);
    return new Membership(
        newMembers,
        leavingId,
        removedIds,
        incarnationsById,
        formatVersion,
        revokedNames,
        identityNamesById,
        vouchedLog);
  }

  /** No election needs a replica, so its removal takes one entry instead of two. */
  public Membership withoutMember(int id) {
    return new Membership(
        getMembersExcept(id),
        isReplica(id) ? leavingId : id,
        isReplica(id) ? Stream.concat(removedIds.stream(), Stream.of(id)).toList() : removedIds,
        incarnationsById,
        formatVersion,
        revokedNames,
        identityNamesById,
        vouchedLog);
  }

  /** Returns the membership that records the removal of {@link #leavingId} as committed. */
  public Membership withRemovalCommitted() {
    List<Integer> newRemovedIds = new ArrayList<>(removedIds);
    newRemovedIds.add(leavingId);
    return new Membership(
        members,
        Member.NONE,
        newRemovedIds,
        incarnationsById,
        formatVersion,
        revokedNames,
        identityNamesById,
        vouchedLog);
  }

  /** Returns a membership in which {@code incarnation} supersedes any other of node {@code id}. */
  public Membership withIncarnation(int id, long incarnation) {
    Map<Integer, Long> newIncarnationsById = new TreeMap<>(incarnationsById);
    newIncarnationsById.put(id, incarnation);
    return withIncarnations(newIncarnationsById);
  }

  public Membership withIncarnations(Map<Integer, Long> newIncarnationsById) {
    return new Membership(
        members,
        leavingId,
        removedIds,
        newIncarnationsById,
        formatVersion,
        revokedNames,
        identityNamesById,
        vouchedLog);
  }

  /** Returns whether every member has run the current version. */
  public boolean isUpgraded() {
    return formatVersion == FORMAT_VERSION;
  }

  /** Returns a membership of the current format, or else of the oldest that a node can write. */
  public Membership withUpgraded(boolean isUpgraded) {

    return new Membership(
        members,
        leavingId,
        removedIds,
        incarnationsById,
        isUpgraded ? FORMAT_VERSION : FORMAT_VERSION_OF_0_6_0,
        revokedNames,
        identityNamesById,
        vouchedLog);
  }

  public Membership withRevokedNames(List<String> newRevokedNames) {
    return new Membership(
        members,
        leavingId,
        removedIds,
        incarnationsById,
        formatVersion,
        newRevokedNames,
        identityNamesById,
        vouchedLog);
  }

  public Membership withIdentityNames(Map<Integer, String> newNamesById) {
    return new Membership(
        members,
        leavingId,
        removedIds,
        incarnationsById,
        formatVersion,
        revokedNames,
        newNamesById,
        vouchedLog);
  }

  /** See {@link VouchedLog#minRevision}. */
  public long minRevision() {
    return vouchedLog.minRevision();
  }

  public Membership withVouchedLog(VouchedLog newVouchedLog) {
    return new Membership(
        members,
        leavingId,
        removedIds,
        incarnationsById,
        formatVersion,
        revokedNames,
        identityNamesById,
        newVouchedLog);
  }

  private List<Member> getMembersExcept(int id) {
    return members.stream().filter(member -> member.id() != id).toList();
  }

  /** Returns the payload of a {@link EntryType#MEMBERSHIP} entry; snapshots store the same. */
  @SuppressWarnings("EnumOrdinal") // The format stores it.
  public byte[] encode() {
    int maxMemberBytes =
        members.stream()
            .mapToInt(
                member ->
                    13
                        + 3 * member.address().length()
                        + computeMaxBytes(member.announcedAddresses()))
            .sum();
    int maxNameBytes = computeMaxBytes(revokedNames);
    int maxIdentityBytes =
        identityNamesById.values().stream().mapToInt(name -> 8 + 3 * name.length()).sum();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            25
                + VouchedLog.MAX_ENCODED_BYTES
                + maxIdentityBytes
                + maxNameBytes
                + maxMemberBytes
                + 4 * removedIds.size()
                + 12 * incarnationsById.size());
    buffer.put((byte) formatVersion).putInt(members.size());
    for (Member member : members) {
      writeString(buffer.putInt(member.id()), member.address());
      buffer.put((byte) member.kind().ordinal());
      writeStrings(buffer, member.announcedAddresses());
    }
    buffer.putInt(leavingId).putInt(removedIds.size());
    removedIds.forEach(buffer::putInt);
    buffer.putInt(incarnationsById.size());
    incarnationsById.forEach((id, incarnation) -> buffer.putInt(id).putLong(incarnation));
    writeStrings(buffer, revokedNames);
    buffer.putInt(identityNamesById.size());
    identityNamesById.forEach((id, name) -> writeString(buffer.putInt(id), name));
    vouchedLog.writeTo(buffer);
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  /**
   * Reverses {@link #encode}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed
   */
  public static Membership decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    try {
      byte version = buffer.get();
      if (version < FORMAT_VERSION_WITHOUT_INCARNATIONS || version > FORMAT_VERSION) {
        throw new IllegalArgumentException("unsupported membership format version " + version);
      }
      List<Member> members = new ArrayList<>();
      for (int remaining = readLength(buffer); remaining > 0; remaining--) {
        int id = buffer.getInt();
        members.add(
            new Member(
                id,
                readString(buffer),
                readKind(buffer),
                version > FORMAT_VERSION_OF_0_5_0 ? readStrings(buffer) : List.of()));
      }
      int leavingId = buffer.getInt();
      List<Integer> removedIds = new ArrayList<>();
      for (int remaining = readLength(buffer); remaining > 0; remaining--) {
        removedIds.add(buffer.getInt());
      }
      return new Membership(
          members,
          leavingId,
          removedIds,
          version == FORMAT_VERSION_WITHOUT_INCARNATIONS ? Map.of() : readIncarnations(buffer),
          Math.max(version, FORMAT_VERSION_OF_0_6_0),
          version > FORMAT_VERSION_WITHOUT_NAMES ? readStrings(buffer) : List.of(),
          version >= FORMAT_VERSION_OF_0_5_0 ? readIdentityNames(buffer) : Map.of(),
          version >= FORMAT_VERSION_OF_0_5_0 ? VouchedLog.readFrom(buffer) : VouchedLog.NONE);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "membership of " + bytes.length + " bytes is truncated", e);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The format stores it.
  private static Member.Kind readKind(ByteBuffer buffer) {
    int ordinal = Byte.toUnsignedInt(buffer.get());
    if (ordinal >= Member.Kind.values().length) {
      throw new IllegalArgumentException("membership has the unknown member kind " + ordinal);
    }
    return Member.Kind.values()[ordinal];
  }

  private static Map<Integer, Long> readIncarnations(ByteBuffer buffer) {
    Map<Integer, Long> incarnationsById = new TreeMap<>();
    for (int remaining = readLength(buffer); remaining > 0; remaining--) {
      incarnationsById.put(buffer.getInt(), buffer.getLong());
    }
    return incarnationsById;
  }

  private static Map<Integer, String> readIdentityNames(ByteBuffer buffer) {
    Map<Integer, String> namesById = new TreeMap<>();
    for (int remaining = readLength(buffer); remaining > 0; remaining--) {
      namesById.put(buffer.getInt(), readString(buffer));
    }
    return namesById;
  }

  private static List<String> readStrings(ByteBuffer buffer) {
    List<String> names = new ArrayList<>();
    for (int remaining = readLength(buffer); remaining > 0; remaining--) {
      names.add(readString(buffer));
    }
    return names;
  }

  private static int computeMaxBytes(List<String> texts) {
    return texts.stream().mapToInt(text -> 4 + 3 * text.length()).sum();
  }

  private static void writeStrings(ByteBuffer buffer, List<String> texts) {
    buffer.putInt(texts.size());
    texts.forEach(text -> writeString(buffer, text));
  }

  private static void writeString(ByteBuffer buffer, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    buffer.putInt(bytes.length).put(bytes);
  }

  private static String readString(ByteBuffer buffer) {
    byte[] bytes = new byte[readLength(buffer)];
    buffer.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static int readLength(ByteBuffer buffer) {
    int length = buffer.getInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new IllegalArgumentException(
          "membership has length " + length + " with " + buffer.remaining() + " bytes remaining");
    }
    return length;
  }
}
