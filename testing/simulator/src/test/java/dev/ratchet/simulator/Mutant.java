package dev.ratchet.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.Violation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A private copy of the core and the simulator, with some source patched. The patched files are
 * compiled here and loaded by this class loader, so production code needs no switch.
 */
final class Mutant extends ClassLoader {
  static final String NO_VIOLATION = "no checker failed";

  private static final List<Path> SOURCES =
      List.of(
          Path.of("../../replication/src/main/java"),
          Path.of("src/main/java"),
          Path.of("../../model/src/main/java"));

  private final Path classes;

  /** Replaces the one place in a class where {@code from} occurs, whatever its line breaks. */
  record Patch(String className, String from, String to) {}

  Mutant(List<Patch> patches, Path scratch) throws IOException {
    super(Mutant.class.getClassLoader());
    classes = Files.createDirectory(scratch.resolve("classes"));
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    for (Patch patch : patches) {
      Path copy = scratch.resolve(patch.className + ".java");
      if (!Files.exists(copy)) {
        Files.copy(sourceOf(patch.className), copy);
        arguments.add(copy.toString());
      }
      Files.writeString(copy, apply(patch, Files.readString(copy)));
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertThat(status).as(errors.toString(UTF_8)).isZero();
  }

  /** Runs a test method on the patched code, and returns the verdict of the checker that failed. */
  String verdictOn(String testClass, String testMethod) throws ReflectiveOperationException {
    Class<?> type = loadClass(Mutant.class.getPackageName() + "." + testClass);
    var constructor = type.getDeclaredConstructor();
    Method method = type.getDeclaredMethod(testMethod);
    constructor.setAccessible(true);
    method.setAccessible(true);
    try {
      method.invoke(constructor.newInstance());
      return NO_VIOLATION;
    } catch (InvocationTargetException e) {
      if (!e.getCause().getClass().getName().equals(Violation.class.getName())) {
        throw new AssertionError("the story failed before any checker did", e.getCause());
      }
      return e.getCause().getMessage();
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("dev.ratchet.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    String file = name.replace('.', '/') + ".class";
    Path patched = classes.resolve(file);
    try (InputStream in =
        Files.exists(patched) ? Files.newInputStream(patched) : getResourceAsStream(file)) {
      byte[] bytes = in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String apply(Patch patch, String source) {
    String pattern =
        Pattern.compile("\\w+|\\S")
            .matcher(patch.from)
            .results()
            .map(MatchResult::group)
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(pattern).matcher(source);
    assertThat(matcher.results().count())
        .as("places in %s that match `%s`; update the patch", patch.className, patch.from)
        .isEqualTo(1);
    return matcher.replaceFirst(Matcher.quoteReplacement(patch.to));
  }

  private static Path sourceOf(String className) throws IOException {
    for (Path root : SOURCES) {
      try (Stream<Path> files = Files.walk(root)) {
        List<Path> found = files.filter(file -> file.endsWith(className + ".java")).toList();
        if (!found.isEmpty()) {
          return found.getFirst();
        }
      }
    }
    throw new IOException("no source file for " + className);
  }
}
