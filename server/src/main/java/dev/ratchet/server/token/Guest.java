package dev.ratchet.server.token;

import dev.ratchet.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Finds token sources on the machine whose file system is at {@code root}. */
record Guest(Path root) {
  static final Guest THIS = new Guest(Path.of("/"));

  static final String ACPI = "proc/vm_generation_id";
  static final String LIBVIRT = "sys/firmware/qemu_fw_cfg/by_name/opt/ratchet/generation/raw";
  static final String QEMU = "sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw";
  static final String VMCLOCK = "dev/vmclock0";
  static final String BOOT_ID = "proc/sys/kernel/random/boot_id";
  static final String VENDOR = "sys/class/dmi/id/sys_vendor";

  enum Hypervisor {
    VMWARE,
    HYPER_V,
    QEMU,
    OTHER
  }

  Hypervisor hypervisor() {
    return switch (has(VENDOR) ? text(VENDOR).strip() : "") {
      case "VMware, Inc." -> Hypervisor.VMWARE;
      case "Microsoft Corporation" -> Hypervisor.HYPER_V;
      case "QEMU" -> Hypervisor.QEMU;
      default -> has(QEMU) || has(LIBVIRT) ? Hypervisor.QEMU : Hypervisor.OTHER;
    };
  }

  /** The sources that a setting means, by name. */
  SequencedMap<String, TokenSource> sources(List<String> setting) {
    if (setting.equals(List.of("auto"))) {
      return found();
    }
    SequencedMap<String, TokenSource> sources = new LinkedHashMap<>();
    for (String name : setting) {
      sources.put(name, source(name));
    }
    return sources;
  }

  /** The best of the sources that tell the same, since each costs a read, and VMClock. */
  private SequencedMap<String, TokenSource> found() {
    SequencedMap<String, TokenSource> found = new LinkedHashMap<>();
    Hypervisor host = hypervisor();
    if (has(LIBVIRT)) {
      found.put("libvirt", source("libvirt"));
    } else if (has(ACPI) || has(QEMU)) {
      String name = has(ACPI) ? "acpi" : "qemu";
      // A guest cannot tell Proxmox from libvirt, which keeps the ID when it puts a disk back.
      boolean proven = host == Hypervisor.VMWARE || host == Hypervisor.HYPER_V;
      found.put(name, proven ? source(name) : new Unproven(source(name)));
    } else if (host == Hypervisor.VMWARE) {
      found.put("vmware", source("vmware"));
    }
    if (has(VMCLOCK)) {
      found.put("vmclock", source("vmclock"));
    }
    return found;
  }

  private TokenSource source(String name) {
    return switch (name) {
      case "qemu" -> new QemuId(root.resolve(QEMU));
      case "vmclock" -> new WithinBoot(new VmClock(root.resolve(VMCLOCK)), bootId());
      case "vmware" -> new WithinBoot(new VmwareSession(), bootId());
      case "acpi" ->
          new WholeFile(
              root.resolve(ACPI),
              "it needs a VM with a generation ID, the ratchet_vmgenid module (docs/token.md), and the right to read that file");
      case "libvirt" ->
          new WholeFile(
              root.resolve(LIBVIRT),
              "it needs the hook and the domain's sysinfo entry (docs/token.md), the qemu_fw_cfg module, and the right to read that file");
      default ->
          new WholeFile(
              Path.of(name.substring(name.indexOf(':') + 1)),
              "the host must write this file before the server starts");
    };
  }

  String bootId() {
    return text(BOOT_ID);
  }

  private boolean has(String file) {
    return Files.exists(root.resolve(file));
  }

  private String text(String file) {
    try {
      return Files.readString(root.resolve(file));
    } catch (IOException e) {
      throw new ConfigException("token: cannot read " + root.resolve(file));
    }
  }
}
