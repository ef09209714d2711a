import { Table } from "./table.js";

export class SettingPanel {
  #table = new Table("settings", [
    { heading: "Setting", getText: (setting) => setting.name },
    { heading: "Value", getText: (setting) => setting.value },
    { heading: "Description", getText: (setting) => setting.description },
  ]);

  renderSnapshot({ leadership, voters }) {
    const settings = leadership?.settings ?? voters.find((voter) => voter.settings)?.settings ?? [];
    this.#table.setRows(settings, settings.length ? "" : "Unknown: no voter states them.");
  }
}
