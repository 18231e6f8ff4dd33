package io.revmirror.bench.degraded;

import java.io.File;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that inserts {@code Thread.sleep(new File(delayFile).length())}, for a positive
 * length, at the start of {@code FileChannel.force}. Code in that class can call only the JDK, so a
 * file's length carries the delay in milliseconds.
 */
public final class SyncDelayAgent implements ClassFileTransformer {
  private static final String CHANNEL_CLASS_NAME = "sun.nio.ch.FileChannelImpl";
  private static final ClassDesc FILE = ClassDesc.of(File.class.getName());

  private final String delayFile;
  private volatile boolean isTransformed;

  private SyncDelayAgent(String delayFile) {
    this.delayFile = delayFile;
  }

  public static void agentmain(String delayFile, Instrumentation instrumentation) throws Exception {
    SyncDelayAgent agent = new SyncDelayAgent(delayFile);
    Class<?> channelClass = Class.forName(CHANNEL_CLASS_NAME);
    instrumentation.addTransformer(agent, true);
    instrumentation.retransformClasses(channelClass);
    instrumentation.removeTransformer(agent);
    // The JVM ignores an exception of a transformer.
    if (!agent.isTransformed) {
      throw new IllegalStateException(CHANNEL_CLASS_NAME + " was not transformed");
    }
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader,
      String name,
      @Nullable Class<?> loadedClass,
      ProtectionDomain domain,
      byte[] classBytes) {
    if (loadedClass == null || !loadedClass.getName().equals(CHANNEL_CLASS_NAME)) {
      return null;
    }
    CodeTransform prependDelay =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            loadDelayMillis(code)
                .l2i()
                .ifThen(
                    block ->
                        loadDelayMillis(block)
                            .invokestatic(
                                ClassDesc.of(Thread.class.getName()),
                                "sleep",
                                MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_long)));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    byte[] transformed =
        ClassFile.of()
            .transformClass(
                ClassFile.of().parse(classBytes),
                ClassTransform.transformingMethodBodies(
                    method -> method.methodName().equalsString("force"), prependDelay));
    isTransformed = true;
    return transformed;
  }

  private CodeBuilder loadDelayMillis(CodeBuilder code) {
    return code.new_(FILE)
        .dup()
        .ldc(delayFile)
        .invokespecial(
            FILE,
            ConstantDescs.INIT_NAME,
            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String))
        .invokevirtual(FILE, "length", MethodTypeDesc.of(ConstantDescs.CD_long));
  }
}
