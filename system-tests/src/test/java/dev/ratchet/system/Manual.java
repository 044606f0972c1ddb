package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Lets tests run what the manual prints. */
public final class Manual {
  private Manual() {}

  /** A page's {@code sh} blocks, as one script. */
  static String commands(String page) throws IOException {
    return Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
        .matcher(Files.readString(Programs.ROOT.resolve("docs").resolve(page)))
        .results()
        .map(block -> block.group(1))
        .collect(Collectors.joining());
  }

  /** The code block whose first line is a comment that ends with this file name. */
  public static String recipe(String file) throws IOException {
    Matcher block =
        Pattern.compile("(?s)\n(?:#|//) \\S*" + file + "\n(.*?)```")
            .matcher(
                Files.readString(Programs.ROOT.resolve("docs/clients.md"))
                    + Files.readString(Programs.ROOT.resolve("docs/change-log.md"))
                    + Files.readString(Programs.ROOT.resolve("docs/discovery.md"))
                    + Files.readString(Programs.ROOT.resolve("docs/kerberos-and-wifi.md"))
                    + Files.readString(Programs.ROOT.resolve("docs/certificates-and-tickets.md"))
                    + Files.readString(Programs.ROOT.resolve("docs/operating.md")));
    assertThat(block.find()).as(file).isTrue();
    return block.group(1);
  }
}
