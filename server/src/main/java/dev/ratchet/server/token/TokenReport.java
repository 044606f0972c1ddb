package dev.ratchet.server.token;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * What a setting's sources can see on this machine, and what to change, for an operator.
 *
 * @param hasSource false if the setting finds or names none
 */
public record TokenReport(List<String> lines, boolean hasSource) {
  private static final String MODULE = "install the ratchet_vmgenid module in the guest.";

  /** Throws the error that a server's start would, if a source cannot be read. */
  public static TokenReport of(List<String> setting) {
    return of(setting, Guest.THIS);
  }

  static TokenReport of(List<String> setting, Guest guest) {
    SequencedMap<String, TokenSource> sources = guest.sources(setting);
    GenerationToken token = new GenerationToken(List.copyOf(sources.values()));
    token.checkReadable();
    List<String> lines = new ArrayList<>();
    for (String name : sources.keySet()) {
      lines.add(name + " sees " + sight(name) + ".");
    }
    if (sources.isEmpty()) {
      lines.add("There is no token source, so a resumed memory snapshot goes unnoticed.");
      lines.add("A server starts without one only under token = none. This then holds:");
    }
    if (token.outlastsBoot()) {
      lines.add("A restart or a power cut does not count as a revert.");
      lines.add(
          "Not seen: a disk that is rolled back without the host's knowledge, as by a storage array or a failover to a ZFS replica. Give the VM a new ID before it starts.");
    } else {
      lines.add(
          "Every start counts as a possible revert, so after a power cut a server waits for its witnesses and most voters.");
      lines.add(
          "Not seen: all servers' disks rolled back together without the hosts' knowledge, as by a storage array. That looks like a power cut.");
      lines.addAll(steps(guest.hypervisor(), sources.keySet()));
    }
    return new TokenReport(lines, token.hasSource());
  }

  private static String sight(String source) {
    return switch (source) {
      case "acpi", "qemu" ->
          "each revert, restore and clone for which the host makes a new ID. QEMU's loadvm makes none";
      case "libvirt" ->
          "a resumed memory snapshot, a clone, and a disk file that changed while the guest was off";
      case "vmclock", "vmware" -> "a resumed memory snapshot, but not a disk that was put back";
      default -> "each revert, restore and clone for which the host rewrites that file";
    };
  }

  /** How to get a token that stays the same through a power cut. */
  private static List<String> steps(Guest.Hypervisor host, Set<String> sources) {
    if (sources.contains("libvirt")) {
      return List.of(
          "To do better, use libvirt 9.0 or later, keep every disk in a file, and pass no device or folder through.");
    }
    return switch (host) {
      case VMWARE ->
          List.of(
              "To do better, set vmGenCounter.enable = \"TRUE\" in the VM's advanced settings, and "
                  + MODULE);
      case HYPER_V -> List.of("To do better, " + MODULE);
      case QEMU ->
          List.of(
              "To do better on libvirt, install Ratchet's hook on the host.",
              "To do better on Proxmox, keep vmgenid in the VM's options and set token = qemu, unless the VM can fail over to replicated ZFS.",
              "If you have done that, load the guest's module: modprobe qemu_fw_cfg");
      case OTHER ->
          List.of(
              "To do better, have the host write a file at each revert, and set token = file:PATH.");
    };
  }
}
