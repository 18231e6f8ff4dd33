package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the member names of a bean, and passes each known member to its own check. */
final class ObjectCheck implements EncodingCheck {
  /** A property. {@code prefix} is its quoted name with the colon. */
  record MemberCheck(
      String name, List<String> aliases, EncodingCheck check, JsonInput.Literal prefix) {
    MemberCheck(String name, List<String> aliases, EncodingCheck check) {
      this(name, aliases, check, JsonInput.Literal.of('"' + name + "\":"));
    }
  }

  private final MemberCheck[] members;
  private final boolean ignoresCase;
  private final Map<String, Integer> indexesByNameOrAlias = new HashMap<>();
  private final List<String> namesAndAliases;

  /** The check of the members that the class does not name. */
  private final EncodingCheck otherCheck;

  /** Whether an array holds the members in their order. */
  private final boolean isArrayShaped;

  ObjectCheck(
      List<MemberCheck> members,
      EncodingCheck otherCheck,
      boolean ignoresCase,
      boolean isArrayShaped) {
    this.otherCheck = otherCheck;
    this.isArrayShaped = isArrayShaped;
    this.members = members.toArray(MemberCheck[]::new);
    this.ignoresCase = ignoresCase;
    for (int index = 0; index < members.size(); index++) {
      indexesByNameOrAlias.put(members.get(index).name, index);
      for (String alias : members.get(index).aliases) {
        indexesByNameOrAlias.putIfAbsent(alias, index);
      }
    }
    namesAndAliases = List.copyOf(indexesByNameOrAlias.keySet());
  }

  @Override
  public void checkValue(EncodingScan scan) throws IOException {
    JsonInput input = scan.input;
    if (input.peekByte() != '{') {
      scan.skipValue();
      return;
    }
    int objectStart = input.getPosition();
    int nextIndex = 0;
    for (boolean hasMember = input.seekFirstItem('{', '}');
        hasMember;
        hasMember = input.seekNextItem('}')) {
      scan.ownerStart = objectStart;
      if (nextIndex < members.length && input.trySkipLiteral(members[nextIndex].prefix)) {
        input.skipWhitespace();
        checkMember(scan, members[nextIndex++]);
        continue;
      }
      String storedName = input.readKey();
      Integer index = indexesByNameOrAlias.get(storedName);
      if (index != null && members[index].name.equals(storedName)) {
        checkMember(scan, members[index]);
        nextIndex = index + 1;
      } else {
        checkOtherName(scan, storedName, objectStart);
      }
    }
  }

  @Override
  public void checkArray(EncodingScan scan) throws IOException {
    if (!isArrayShaped) {
      scan.checkElements(this);
      return;
    }
    int index = 0;
    for (boolean hasItem = scan.input.seekFirstItem('[', ']');
        hasItem;
        hasItem = scan.input.seekNextItem(']')) {
      scan.enterMember(Integer.toString(index));
      scan.checkValue(index < members.length ? members[index].check : EncodingCheck.NONE);
      scan.exitMember();
      index++;
    }
  }

  private static void checkMember(EncodingScan scan, MemberCheck member) throws IOException {
    scan.enterMember(member.name);
    scan.checkValue(member.check);
    scan.exitMember();
  }

  private void checkOtherName(EncodingScan scan, String storedName, int objectStart)
      throws IOException {
    String knownName =
        indexesByNameOrAlias.containsKey(storedName)
            ? storedName
            : SimilarNames.findResembling(storedName, namesAndAliases);
    Integer index = indexesByNameOrAlias.get(knownName);
    if (index == null) {
      scan.enterMember(storedName);
      scan.checkValue(otherCheck);
      scan.exitMember();
      return;
    }
    MemberCheck member = members[index];
    int valueStart = scan.input.getPosition();
    String storedText = scan.readText();
    String exactText = scan.findMemberText(objectStart, member.name);
    scan.input.setPosition(valueStart);
    scan.enterMember(member.name);
    if (ignoresCase ? storedName.equalsIgnoreCase(knownName) : storedName.equals(knownName)) {
      if (!storedText.equals(exactText)) {
        scan.rejectIfIndexed(storedName);
      }
      scan.checkValue(member.check);
    } else if (exactText == null) {
      scan.reject("is absent, and the mapper ignores the similar name '" + storedName + "'");
    } else {
      scan.skipValue();
    }
    scan.exitMember();
  }
}
