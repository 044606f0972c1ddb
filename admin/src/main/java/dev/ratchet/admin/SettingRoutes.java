package dev.ratchet.admin;

import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.Messages.SettingValue;
import dev.ratchet.admin.api.Messages.SettingValues;
import dev.ratchet.admin.console.Edits;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.security.access.SettingEntries;
import dev.ratchet.server.config.SharedSetting;
import java.io.IOException;

/** Reads and changes the settings that all servers share. */
record SettingRoutes(ServedDirectory served) {
  Object list() throws IOException {
    return served.read(directory ->
        new SettingValues(
            SharedSetting.ALL.stream()
                .map(each ->
                    new SettingValue(each.key(), SettingEntries.value(each.key(), directory)))
                .toList()));
  }

  Object change(AdminRequest request) throws IOException {
    SettingValue given = request.body(SettingValue.class);
    SharedSetting setting = SharedSetting.named(given.key());
    String value = given.value().isEmpty() ? "" : setting.checked(given.value());
    var _ =
        served.read(directory ->
            new Edits(directory, served.edit(request))
                .write(SettingEntries.write(setting.key(), value, directory)));
    return new Note(
        setting.live()
            ? "Saved. Each server uses it as soon as it arrives."
            : "Saved. Each server uses it from its next start, and 'ratchet status' names those that have yet to restart.");
  }
}
