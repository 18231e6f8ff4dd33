package io.revmirror.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;

/** The links of all Markdown files under a root directory. Links with a scheme are not checked. */
final class MarkdownLinks {
  private static final Set<String> GENERATED_DIRECTORIES = Set.of("target", "node_modules");
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();
  private static final TextContentRenderer TEXT_RENDERER = TextContentRenderer.builder().build();

  private final Path root;
  private final Map<Path, Page> pagesByPath = new TreeMap<>();

  MarkdownLinks(Path rootDirectory) throws IOException {
    root = rootDirectory.toRealPath();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            String name = root.relativize(directory).getFileName().toString();
            return name.startsWith(".") || GENERATED_DIRECTORIES.contains(name)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (file.toString().endsWith(".md")) {
              Page page = new Page();
              PARSER.parse(Files.readString(file)).accept(page);
              pagesByPath.put(file, page);
            }
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /** Returns the destinations in {@code page}, a path relative to the root. */
  List<String> getDestinations(String page) {
    return pagesByPath.get(root.resolve(page)).destinations;
  }

  /** Returns "PAGE: DESTINATION" for each link whose file or heading is not under the root. */
  List<String> findDeadLinks() {
    List<String> deadLinks = new ArrayList<>();
    pagesByPath.forEach(
        (path, page) ->
            page.destinations.stream()
                .filter(destination -> isDead(path, URI.create(destination)))
                .forEach(destination -> deadLinks.add(root.relativize(path) + ": " + destination)));
    return deadLinks;
  }

  private boolean isDead(Path source, URI destination) {
    if (destination.isAbsolute()) {
      return false;
    }
    Path target =
        destination.getPath().isEmpty()
            ? source
            : source.resolveSibling(destination.getPath()).normalize();
    if (destination.getFragment() == null) {
      return !target.startsWith(root) || !Files.exists(target);
    }
    Page page = pagesByPath.get(target);
    return page == null || !page.anchors.contains(destination.getFragment());
  }

  private static final class Page extends AbstractVisitor {
    private final IdGenerator anchorGenerator = IdGenerator.builder().build();
    private final List<String> anchors = new ArrayList<>();
    private final List<String> destinations = new ArrayList<>();

    @Override
    public void visit(Heading heading) {
      // The renderer quotes code spans; the generator drops the quotes with all other punctuation.
      anchors.add(anchorGenerator.generateId(TEXT_RENDERER.render(heading).strip()));
      visitChildren(heading);
    }

    @Override
    public void visit(Link link) {
      destinations.add(link.getDestination());
      visitChildren(link);
    }

    @Override
    public void visit(Image image) {
      destinations.add(image.getDestination());
    }
  }
}
