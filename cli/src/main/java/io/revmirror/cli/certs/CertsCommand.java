package io.revmirror.cli.certs;

import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.UsageException;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code certs} command. */
@Command(
    name = "certs",
    description = "Create certificates for mutual TLS.",
    subcommands = {
      CertsCommand.CreateCommand.class,
      CertsCommand.IssueCommand.class,
      CertsCommand.RenewCommand.class
    })
public final class CertsCommand {
  private static final int MAX_VALIDITY_DAYS = 3650;

  private CertsCommand() {}

  abstract static class IssuingCommand extends Subcommand {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Directory of the authority and the certificates.")
    Path directory;

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "Validity. Default: ${DEFAULT-VALUE}.")
    int validityDays = 730;

    final Duration getValidity() {
      if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
        throw new UsageException(
            "--days is " + validityDays + ", expected 1 to " + MAX_VALIDITY_DAYS);
      }
      return Duration.ofDays(validityDays);
    }

    final void printDirectories(List<String> names) {
      List<String> paths = names.stream().map(name -> directory.resolve(name).toString()).toList();
      printResult(
          Map.of("directories", paths),
          "Pass a directory to its process with --tls-dir:\n" + String.join("\n", paths));
    }
  }

  @Command(
      name = "create",
      description =
          "Create an authority, and certificates for each node, an admin, a writer and a reader.")
  static final class CreateCommand extends IssuingCommand {
    @Option(
        names = "--node",
        required = true,
        paramLabel = "HOST[,HOST...]",
        description = "The DNS names and IP addresses of one node. Repeat it in node order.")
    List<String> nodes;

    @Override
    protected void run() throws IOException, GeneralSecurityException {
      Duration validity = getValidity();
      Map<Identity, List<String>> requests = new LinkedHashMap<>();
      for (String hosts : nodes) {
        requests.put(
            new Identity("node-" + (requests.size() + 1), Role.NODE, List.of()),
            List.of(hosts.split(",", -1)));
      }
      for (Role role : List.of(Role.ADMIN, Role.WRITER, Role.READER)) {
        requests.put(
            new Identity(role.name().toLowerCase(Locale.ROOT), role, List.of()), List.of());
      }
      requests.forEach(CertificateAuthority::validateRequest);
      CertificateAuthority authority = CertificateAuthority.create(directory);
      for (Map.Entry<Identity, List<String>> request : requests.entrySet()) {
        authority.issueCertificate(request.getKey(), request.getValue(), validity);
      }
      printDirectories(requests.keySet().stream().map(Identity::name).toList());
    }
  }

  @Command(name = "issue", description = "Issue one more certificate into DIR/NAME.")
  static final class IssueCommand extends IssuingCommand {
    @Parameters(paramLabel = "NAME")
    String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "reader, writer, admin or node.")
    Role role;

    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "Limit a reader or writer to this key prefix. Repeatable.")
    List<String> keyPrefixes = new ArrayList<>();

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "HOST",
        description = "A DNS name or IP address of a node. Repeatable.")
    List<String> hosts = new ArrayList<>();

    @Override
    protected void run() throws IOException, GeneralSecurityException {
      Identity identity = new Identity(name, role, keyPrefixes);
      CertificateAuthority.open(directory).issueCertificate(identity, hosts, getValidity());
      printDirectories(List.of(name));
    }
  }

  @Command(
      name = "renew",
      description =
          "Replace the key and certificate in each DIR/NAME. Running processes reload them.")
  static final class RenewCommand extends IssuingCommand {
    @Parameters(paramLabel = "NAME", arity = "1..*")
    List<String> names;

    @Override
    protected void run() throws IOException, GeneralSecurityException {
      Duration validity = getValidity();
      names.forEach(CertificateAuthority::validateName);
      for (int index = 0; index < names.size(); index++) {
        try {
          CertificateAuthority.open(directory).renewCertificate(names.get(index), validity);
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
          if (index == 0) {
            throw e;
          }
          throw CommandException.wrapWithDetail(
              e,
              "renewed: %s; not renewed: %s"
                  .formatted(
                      String.join(" ", names.subList(0, index)),
                      String.join(" ", names.subList(index, names.size()))));
        }
      }
      printDirectories(names);
    }
  }
}
