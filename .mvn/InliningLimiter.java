import java.io.IOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.CodeAttribute;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A build step that keeps HotSpot's optimizing compiler from inlining the larger methods of some
 * classes. It appends unreachable code to each, until the method exceeds the JVM's size limit.
 *
 * <p>By default each hot caller gets its own copy of such a method, and the first unexpected branch
 * in any copy discards the whole caller. A library can neither set {@code -XX:FreqInlineSize} nor
 * use the JDK's {@code DontInline}. See journal/library-warm-up.md.
 */
final class InliningLimiter {
  private static final int MAX_INLINED_BYTES = 60;

  /** The default of {@code -XX:FreqInlineSize} on x86-64 and AArch64. */
  private static final int JVM_MAX_INLINED_BYTES = 325;

  /** Writing a method again can shorten its instructions. */
  private static final int PADDED_BYTES = JVM_MAX_INLINED_BYTES + 25;

  private static final ClassFile CLASS_FILE =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())));

  private InliningLimiter() {}

  /** Takes a directory of classes, and a regular expression for their paths within it. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    String pattern = "(" + arguments[1] + ")[.]class";
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        if (directory.relativize(file).toString().matches(pattern)) {
          padMethods(file);
        }
      }
    }
  }

  private static void padMethods(Path file) throws IOException {
    ClassModel model = CLASS_FILE.parse(file);
    if (model.methods().stream().anyMatch(method -> getPaddingBytes(method) > 0)) {
      Files.write(file, CLASS_FILE.transformClass(model, InliningLimiter::copyElement));
    }
  }

  private static void copyElement(ClassBuilder builder, ClassElement element) {
    if (element instanceof MethodModel method && getPaddingBytes(method) > 0) {
      CodeTransform appendPadding =
          CodeTransform.endHandler(
              code -> {
                for (int count = getPaddingBytes(method); count > 0; count--) {
                  code.nop();
                }
                code.athrow();
              });
      builder.transformMethod(method, MethodTransform.transformingCode(appendPadding));
    } else {
      builder.with(element);
    }
  }

  private static int getPaddingBytes(MethodModel method) {
    int codeBytes = method.code().map(code -> ((CodeAttribute) code).codeLength()).orElse(0);
    return codeBytes > MAX_INLINED_BYTES && codeBytes <= JVM_MAX_INLINED_BYTES
        ? PADDED_BYTES - codeBytes
        : 0;
  }
}
