package io.revmirror.client.internal.codec;

import java.io.Serializable;

/** The member that objects of class {@code owner} write as {@code name}. */
public record MemberName(Class<?> owner, String name) implements Serializable {}
